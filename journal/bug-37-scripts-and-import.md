# Bug 37: a script or a zone file was taken for something that it did not say

**How it showed.** `septet update` dropped an update before `quit`, and exited with 0. A line with only a no-break space parted a change from its prerequisite.
`update delete NAME ;NS x` deleted the whole name. The import signed `HTTPS 1 . key1="\002h2"` as another record, and dropped a DNSKEY below the apex without a word.

**The causes.** The script's reader knew all of Unicode's spaces, ended a line at any `;`, and skipped words that it had no use for. It read data with a scanner
that [the import had found unfit](zone-file-reader.md). The `domain` library reads the value of a numbered SVCB key as text if that key has a name. The import took every DNSKEY for an earlier signer's.

**The fix.** Only spaces and tabs part words. A comment takes a line of its own, or follows something that is whole. A word that would be skipped is an error with its line, and so is an update before `quit`
that lacks its `send`. Scripts read data as the import does. The import refuses a numbered SVCB key that has a name, and a DNSKEY or NSEC3PARAM below the apex.

**The tests.** `a_script_is_refused_rather_than_taken_for_something_else`, and four more entries in the import's test of refusals.
Both tests failed with the old readers. `scripts.py` now says "no script was misread", and the file of `import-alters.py` is refused with its line.

**What is left.** The import still drops what an earlier signer added, and gives an RRset the lowest of its TTLs. Both are on purpose.

**The cost.** Some scripts and zone files that were taken are now refused, such as `prereq nxrrset NAME NS DATA`, whose data was ignored.

**An attempt to break it.** A reviewer who had not written the fix read the script's parser for words that it skips, and found none that change an update. Of 64 odd spellings of records, 37 are refused and 23 are read as BIND reads them.
BIND refuses the other four. Three of those are stored as what they say, such as `port=+5`. So is `alpn=h2,,h3`, but BIND would not load that record: only the operators can write one.
The fuzz crate's tests pass.
The line that moved in the comparison with `nsupdate` is now asserted as an error, which is stricter.
