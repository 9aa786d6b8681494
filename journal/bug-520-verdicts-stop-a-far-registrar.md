# Bug 520: far sites lacked a large registrar's updates

## The problem

On [seven machines](seven-machines.md#one-key), one key moved only 6,450 names a second. Washington's blocks had its whole share, and those of far leaders mostly none. The lab's delays on one machine never showed it.

## The cause

A signed verdict has about 500 bytes, and a block gives one registrar up to 3,700 at once. A site stopped reading a connection that had 32 KiB unsent, and closed it at 1 MiB, as a client that does not read.
Over a long path those 1.8 MB cannot leave at once, however quickly the client reads. So far sites kept closing the connection, and each new one began with TCP's slow start.
The lab's proxy takes any amount at once. We found it by reading the code, after suspecting the fair queue and the receive buffers.

## Options

| Option | Result |
|---|---|
| Higher limits for all | A stranger's 6,500 connections could hold 50 GB |
| Leave verdicts out of the count | Copies of one update bring verdicts as fast as they are sent |
| One signature and shorter paths for all verdicts of a connection | It would change what released clients read |
| 32 connections that have brought a genuine update may borrow up to 8 MiB | **Taken** |

In 36 s the mover then had 364,000 updates saved, and not 212,000. The test `a_registrars_updates_are_read_while_megabytes_of_its_verdicts_wait_for_a_long_path` fails without the loan.

## The cost, and what is left

- A hostile registrar can make a site hold 256 MiB more, and can take all the loans. The others then have the old limits.
- In that run Tokyo fell behind at the start, and stayed so. By our reading, what it then reads is decided already, and a connection that brings only copies has each checked and signed alone. Its blocks lacked the key's updates, and it spent 0.7 cores more.

## Bug 521: needless copies

Every 750 ms the client asked again those sites that had signed, in case their next incarnation must sign. On the map an update takes about that long, so the timer often fell between the first signature and the third.
A site is now asked again only 375 ms after its own signature. This too was found by reading. One run with and one without differed by less than equal runs do, and no test fails without it.
