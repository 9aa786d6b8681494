# Bug 2091: `undo` took back a request that came with another change

**Found by** a model that wrote none of the code.

**How it showed.** A scanner wrongly deleted a DS. The owner then moved to an unsigned provider, with one update that deleted the DS and replaced the NS records. `undo` put the DS back, which made the name bogus, and exited with 0.

**Cause.** The chain had `Confirmed` for an update that changed nothing at a name, and otherwise only the RRsets that differed. `undo` took those for all that had been asked for.

**Fix.** At level 10 each entry says which of five parts the update has spoken of: NS, DS, glue, owner and holds. `undo` has one rule in place of a case for confirmations: what another has asked for stays, and where the chain does not tell, that is all that it could be.
The parts that were *not* asked for fill the top byte of the key's number. So entries are no longer, and those of level 9 read as "anything may have been asked for".

**Not chosen.**
- No change of format, and every update claims the whole name. A back end's first response to a theft is a hold, after which `undo` would restore nothing.
- Tying the DS to the NS records. That leaves the same fault for a hold or a release that comes with another change.
- A second entry for the confirmed parts. A back end that sends whole states would double the chain.

**Cost.** One bit operation for each record of an update. Glue is one part, so an update of one host leaves all hosts of the name. After another's update from before the raise, the whole name stays. Both are listed, with status 3.
`log --json` of 0.3.0 shows a wrong key number for the new entries.

**Test.** lab: `undo_leaves_what_an_update_has_asked_for_beside_its_change`.
