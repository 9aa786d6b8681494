# Bug 452: a short absence under heavy load cost a long transfer

## The problem

On [seven machines](seven-machines.md) with 20 million names, two sites missed 15 s of 10,000 updates a second. One of them then needed 80 s to catch up, and refused queries meanwhile.

Peers kept 32 MB of steps, and an update's step has about 900 bytes. That is under 4 s at this rate, or less than any restart takes. So the site had to fetch the differences between two tries.
Those were only 100 MB, but they lay in nearly every one of the zone's 25,000 chunks.

## The fix

- Steps of the last 45 s are kept too, up to a sixteenth of the zone's size. At 20 million names that is 400 MB during a peak, and nothing more at an ordinary load.
- A reply had 1 MB, or one larger step. On the map a step of 2 MB is made in each round trip, so a peer that was behind could gain nothing. A reply now has three large steps.

Keeping a sixteenth of the zone at all times would be simpler, and would cost that memory for good.

## What remains

Steps are asked for, sent and applied one reply after another, and a source gives each site 16 MB a second. By our count, a far site that is behind therefore gains little while the peak lasts.
A zone of a million names still keeps only 32 MB, but its transfer takes seconds.
