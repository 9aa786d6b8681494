# Bug 374: a backup that was cut short founded a cluster

**Fixed.** Half of a zone's names were denied, and one was served with half a name server's name.

**Cause.** Almost any prefix of a zone file is a zone file. The import dropped the old chain unread, and an owners file had no end.

## Options

| Option | Verdict |
|---|---|
| A ZONEMD record | It needs all records in canonical order, and a signature that the exporting client cannot make. It does nothing for the owners file |
| Check the old seal's root | The root covers the books and the owners' numbers, which are not in the file |
| Verify every old signature | It would show a lost record of a signed RRset, but no NS record or glue. That is 32 million signatures for 20 million names, in every algorithm. Not built |
| Two comment lines with a count and a checksum | Chosen for new exports |
| The chain, its bitmaps, and the presence of signatures | Chosen for all other signed files |
| A flag for edited files | Three commands at eight places would need it. A last line travels with the file, and a later cut removes it |

The opening line follows the SOA, because scripts read the serial from the first line, and an SOA alone is refused anyway.
The checksum is a sum over lines, so the export's threads each add up their own piece.
The chain check keeps 8 bytes for each RRset and 16 for each promise, sorts them, and compares. A framed export skips it.

An older owners file has no frame, but it lists names in the order of their hashes. Beside an exported zone, a file that is a strict prefix of that order is taken to be cut.

## Wrong guesses

- A closed chain does not make a whole file. Glue follows the last NSEC record, and ldns puts it after the name's NSEC3 record. So the last delegation must have its glue.
- To refuse all missing glue would refuse whole zones that have one lame delegation. Elsewhere it is a warning.
- A DNSKEY does not make a file a signed one: a signer's input has it too. But Knot writes all signatures after all other records, so its file can be cut before the first. Its own closing comment shows that.
- The first version took the NSEC3PARAM that the import adds for one of the file's, and so refused every NSEC zone.

## Files without a frame

Without a frame, nothing shows the loss of one record of an RRset, of further glue, or of a delegation that opt-out skips, if no link or signature went with it.
`known_bug_374_a_signed_file_that_has_lost_only_a_second_glue_record_is_taken` has a case. Nor does the loss of one of two signatures of an RRset show, which loses no data.

The import shares `sync`'s test of the last line: a file without a count or checksum is refused if its last record has no newline. That catches nearly every cut by a full disk or a broken copy,
and costs whoever wrote a whole file so one newline (S1, S3). `a_file_without_a_count_that_is_cut_within_a_line_is_refused` tests it.

A plain file that is cut at the end of a line is, byte for byte, the whole file of a smaller zone. Only refusing every file without a count closes that, and `genesis` now does (`septet/src/wholeness.rs`).
As for `sync`, the operator may state the count instead. An unchanged export of `9c93cd50` has no count, and must import. It passes if it starts with the SOA and ends with the signature of an NSEC3 record, since in that order any cut breaks the chain.

An import destroys nothing. The harm comes when the new cluster takes the place of the file's source, and denies names to the world. So the question was which clusters can do that.

| Refuse | Verdict |
|---|---|
| Always | Every `septet up --zone` with a few typed lines would stop working, and protect nobody |
| Only when the DS is asked for | Seven sites have joined by then, and registrars may have saved updates |
| Beyond loopback, as a site without a witness is | It also stops every test cluster in containers or network namespaces, three of our reproducers among them |
| Only at public addresses | A registry whose sites talk over a private network would have no protection |
| Beyond loopback, but for at most 1,000 delegations at private addresses | Built first. It judged by the size of the cut file, so a full disk could make a registry a trial |
| **Beyond loopback, but for private addresses if the founder has all sites' folders** | Chosen. Whoever holds every site's keys on one machine has none of the promises anyway |

A trial still takes a cut file, with a note: `known_bug_374_nor_is_a_trial`.
The rule costs a founder's script one line (N39: so does an edited export). `only_a_trial_is_founded_on_files_that_may_be_cut_at_the_end_of_a_line` and `it_founds_more_than_a_trial_unless_it_was_sorted` both failed without it.

**Tests.** `zone/tests/main/cuts.rs` cuts new and older exports, and files signed by BIND and ldns, at every byte. `an_exported_file_that_is_cut_at_any_byte_is_refused` does so for owners files.

**Cost.** A CRC of each line, at both ends. Whoever edits an export must add one line.
`septet genesis` on a synthetic export of 500,000 delegations (283 MB), built with the `quick` profile, on two cores of a busy machine, twice each:

| | Seconds | Peak MB |
|---|---|---|
| Before | 3.2, 3.7 | 226 |
| With a frame | 3.6, 3.3 | 231 |
| Without, so judged by its chain | 5.7, 5.4 | 272 |

Twenty million names were not run.

## Why a trial is no fault

A trial runs the same test as `genesis` and `sync`, and refuses every file that shows a cut: an export without its end, a wrong count, a transfer that broke off, a last line without its newline.
It differs only for a file that proves nothing either way. `sync` also takes such a file, as long as it removes nothing, and a trial has nothing to remove.

Every ordinary zone file is of that kind, and `septet up --zone quill.zone` is among the first examples of release 0.1.0. No program can take the whole file of a small zone and refuse the same bytes as the start of a larger one.
So the choice is to refuse them all, for a cluster that keeps none of the promises, or to serve just what the file says and print the count. The second stays, as [a limit](../docs/limits.md#scope).

## Attempts to break the fix

They were made by someone who did not write it. One zone was written in 24 ways, and each file was cut at every byte.

| File | Cuts that lose data and are taken |
|---|---|
| An export by `9c93cd50` | None |
| `dnssec-signzone`: NSEC, NSEC3, opt-out, one record a line, two algorithms; `named-compilezone` | None |
| Knot's zone file, and `dig axfr` with and without `+multi`: NSEC, NSEC3, opt-out | None |
| `ldns-signzone`: NSEC, NSEC3, opt-out | One: between the last glue's A and AAAA |
| The old export after `sort` | One: between the last two NS records |
| `dig +noall +answer` from Knot, and `ldns-read-zone -z` | Those before the first RRSIG, which leave only the apex. With NSEC, or from ldns, also the one in the last glue |

What those cuts leave is, byte for byte, a whole file of a slightly different zone. To refuse it would refuse the root zone, which ends in glue. The import now warns of such an end.
Cuts that lose only closing comments, or the last of two signatures, are taken.

Found and fixed, with tests in `cuts.rs`:

- The end of a transfer that dig printed was not looked for. That now shows a cut in an unsigned zone too.
- A cut within the first RRSIG made the file an unsigned one.
- Whole files were refused: an export with appended records, an export after `grep -v RRSIG`, a signed file with an appended DS or MX,
  and a file whose last delegation is lame although the chain or a closing comment follows it. No loss explains any of these, and `9c93cd50` took them.
