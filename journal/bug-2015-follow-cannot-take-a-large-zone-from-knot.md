# Bug 2015: `follow` never got a second AXFR of 4 million names from Knot

**Found by** a model that wrote none of the code.

**How it showed.** Each transfer ended with "it has closed the connection before the end", so no change reached the cluster any more.

**Cause.** `follow` opened the transfer, and then deleted its old copy without reading the socket. Knot closes a connection after 500 ms of that. The experiments had turned that timeout off, which hid the bug.

**Fix.** Each transfer, IXFR too, is read to its end before the store is touched. Beyond 4 MiB it goes to a file without a name in the state folder. The experiments now leave Knot's timeout alone.

**Cost.** Room for one transfer without its signatures, and reading no longer overlaps with storing.

**Test.** `a_transfer_is_read_to_its_end_while_the_store_stands_still` blocks the store until the primary has sent 16 MB.
With 2 million names and a timeout of 60 ms at Knot, none of 39 transfers ended before the fix, and the first one did after it. The first one also does with 4 million and Knot's defaults. At 1 million the old code failed only once, so that size shows little.
