# Bug 2005: the import needed more scratch room than the manual said

A model that wrote none of the code found it. An import of 4 million names, 60% of them with a DS, failed with the documented 120 bytes a name in `TMPDIR`, and its error advised 120.

**Cause.** The figure came from a zone with 5% DS, whose peak is 93 bytes a name. With 60% it is 135.

**Fix.** The manual and the error now say 150, and the manual gives both peaks. The export's 125 was not measured again. No test checks these figures.
