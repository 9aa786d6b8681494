# Reading zone files

An import must take a registry's zone file as it is, stream it, and name the line of any error.
A misread record is worse than a refused one, because all seven sites would agree on it and sign it.

## Options

**`domain`'s zone-file scanner** was the plan. Its source raised doubts, and
`experiments/zone-file-reader` confirms them for version 0.12.3:

| Entry | Result |
|---|---|
| `x 1h A 192.0.2.1`, or units in SOA timers | refused |
| `x MX 10 @` | silently read as `@.quill.` |
| `x NS a..b.` | accepted |
| UTF-8 in a TXT string | refused |
| no line end after the last record | refused |

It also wants its input in memory, and gives no line for a record that is well formed but out of place.

**The same scanner, fed one entry at a time** (not built). Finding the end of an entry already
takes a tokenizer, and the table's faults would have to be mended by rewriting the text.

**Our own tokenizer behind `domain`'s `Scanner` trait**, which won. Entries, names and times are
ours. The fields of each record type, which are the bulk of the format, stay the library's.

Tests have BIND read both a varied source file and its export, and compare the records.

## Numbers

Synthetic zones of delegations, 60% with a DS, on a 32-core machine that was shared and busy (load
average 8 to 27). One or two runs each.

| | 4 million (0.86 GB of text) | 20 million (4.3 GB) |
|---|---|---|
| `domain`'s scanner, only loading and scanning | 8.1 s | not run |
| the whole import, up to the trie's root | 15.5 s | 84 s |
| peak memory of the import | 2.1 GB | 9.7 GB |
| memory after it | 1.1 GB | 5.0 GB |
| export with all signatures, output discarded | 1.8 s | not run |

Reading is on one thread. Splitting it would mean guessing `$ORIGIN` and open parentheses at each
split, for a job that runs once in a zone's life.

## What failed

A one-off run of 2.2 million damaged or random files, with each accepted one exported and imported
again, found no panic and one difference: `domain` reads a ZONEMD with too short a digest from text,
but refuses it as bytes. ZONEMD below the apex means nothing, and is now refused.
