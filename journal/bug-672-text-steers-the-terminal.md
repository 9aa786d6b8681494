# Bug 672: other people's text could steer the terminal

**Who found it.** Models that tested the receipts and real input files.

**How it showed.** The receipt of a refused update made `receipt verify` print "valid: saved", behind commands that erased the true lines. The text was in an SVCB record's `alpn`. Errors about scripts, owners files and tables of delays passed ESC on, and printed commands did not quote their files.

**Cause.** Each place had to remember to escape, and `domain` prints some record data raw.

**The fix.** `say` and `note`, through which the commands print, escape control characters and those that reorder a line. They must let line ends pass, so a receipt's changes are also made printable one by one. Printed commands share `files::quoted`.

**Tests.** `no_text_steers_the_terminal` and `a_records_data_cannot_add_a_line`.
