# The new targets on seven machines

## The questions

One machine of 32 cores left these open, since seven sites and their load need more cores than it has, and its delays have no congestion control.

1. Does the map carry 10,000 updates a second over the kernel's TCP with a p99 under 1 s, also with packets of 1,500 bytes, with two sites killed, and from one key?
   The smallest cluster that answers it is seven machines of 8 cores, and one or two for the registrars.
2. What is the most that those machines save with no delay, and which thread limits it?
3. Does the whole job hold at 20 million delegations? Seven such sites need 60 GB of disk, and 14 cores for their queries alone.
4. What stops one site at 100 million names? That takes one machine with 64 GiB.
5. Do mirrors' answers grow with their number, to 5 million a second? That takes a machine for each 400,000 or so.
