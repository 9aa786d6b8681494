# Older SOAs: each site shows one that no other does

**The problem.** Most outages under load leave the serial in doubt. Denials then went without an SOA, and [BIND and PowerDNS Recursor rejected them](bug-176-denials-without-soa.md).
With three of seven sites killed at 300 updates a second, that was so in 10 outages of 10. A fix in which the survivors agreed on one SOA [let the serial fall](bug-229-halts-across-a-split.md).

**The design.** The promise is to a client that matches three sites. So sites in doubt may show true, old serials, as long as they differ. In the same scene no denial now lacks its SOA, in 3 outages of 3.

| Rule | Without it | Test |
|---|---|---|
| The serial equals the site's number modulo n | A split of three and four makes the serial fall. With two sites to a serial, one hostile site does | `no_two_sites_ever_show_one_serial_whichever_versions_they_have`, and the planted bug `SharedSoa` |
| More than f sites are absent | Two hostile sites and mere delay make it fall | `none_is_shown_unless_more_than_two_sites_are_absent` |
| The query has EDNS, and is not for the SOA, the seal or ZONEVERSION | An old serial goes out unmarked, or as an answer | `an_older_soa_is_shown_only_in_a_marked_denial` |
| The signature is valid | Validators reject the denial, Unbound too | `an_older_soa_is_left_out_unless_its_signature_is_valid` |
| The other fields are the current ones | A saved change to the SOA is missing from it | `none_is_shown_whose_other_fields_have_changed` |

Only the serial and its signature are kept, 76 bytes. The site puts that serial into the current SOA and verifies the signature. That one check covers the other fields, the TTL, the key, and forgeries on a disk.

## Where the SOAs are kept

| Option | |
|---|---|
| In memory, and found again in the journal | The first plan. An image deletes the journal before it, and a recovery begins with only an image. In a quiet zone no site would have its SOA after ten minutes |
| In the sealed state | It changes execution, so a cluster would get it only at a new level |
| In a file of its own | A candidate may read only its predecessor's images and steps. Every process that loads a version would need the file handed to it |
| In pledges, from peers | All sites may have restarted, or been recovered |
| Beside each version in memory, and in one record of each image and testimony | Chosen. Whoever has a version has its last 20 SOAs, so a stand-in and a withdrawn site need no code for it |

Steps in a predecessor's folder are read before they are verified, and the usual reader of leaves panics on garbage. So the SOA has a reader of its own that takes any bytes.

## Holes that were looked for

- **Wrap-around and leaps.** A serial's site follows from its value alone, so no order of serials gives one to two sites. Twenty SOAs hold ten consecutive ones from before or after a leap. Of a wrap the same is true.
- **Merged steps, and versions fetched whole.** The site keeps its earlier SOAs, and shows an older one.
- **A date that was taken back.** An old signature may begin in the future, so the inception is checked as well as the expiry.
- **Young zones. Open.** With k serials, only k sites can have one. That is rare in an outage, since load ages a zone within a second, but a withdrawn site always begins in doubt. The same holds after a cold recovery, and in a zone so idle that its older SOAs have expired.
  A founding could sign n SOAs, and an idle zone could renew them. Both change execution. `known_bug_176_the_survivors_of_a_zone_with_under_seven_serials_give_denials_an_soa` shows it.
- **Two hostile sites and a third fault. No fix.** They fall silent towards their peers, and repeat an honest site's serial to the client. Whatever SOA that site shows may be old, as bug 176 proves.
- **The end of an outage.** Once a fifth site is present the rule forbids the older SOA, a second or so before leases return.

## With a quorum present, denials wait

After a restart of all sites, they pledge to each other a second before they have leases. For the first 3 s of such an outage a denial waits, and gets SERVFAIL after 500 ms.
A resolver then asks the next site, whereas PowerDNS Recursor takes a denial without an SOA as final. A site that has been serving holds a denial too, but then gives it without an SOA, since [survivors must refuse nothing when an outage ends](bug-92-refusals-at-the-end-of-an-outage.md).

At first a site counted as serving once it had a lease. But on real sites under load the first lease comes about half a second before the log moves. In three restarts, 160 to 222 denials still lacked their SOA, against 1,568 at `9c93cd50`.
So it counts as serving only once it has vouched for its answers.

A first measurement of that showed 13 to 53% of referrals refused, and looked like a regression. It had compared a `quick` build with a release build, on cores that other tests were using.
Each run below restarts all seven sites three times in 21 s, at 200 updates a second and 25 ms, on four cores of a busy machine.

| Build | Runs | From the start to a lease, median site | Referrals refused | Denials refused | Denials without an SOA |
|---|--:|--:|--:|--:|--:|
| `9c93cd50`, release | 3 | 0.9 to 3.0 s | 3 to 15% | 2 to 14% | 10 to 12% |
| Serving from the first lease, release | 3 | 0.8 to 1.3 s | 4 to 5% | 9 to 12% | 2 to 3% |
| Serving once it has vouched, `quick` | 1 | 0.9 to 1.0 s | 4% | 11% | 0 |
| The same, beside other tests | 1 | 1.4 to 3.1 s | 12% | 28% | 0 |

So sites return no later. The denials that went without an SOA now wait, and some of them are refused.

## The guard

A guard is one voice, and its serial must never fall. The first plan was to attach the newest SOA that it had passed on, kept in a file that counts within one boot. But a guard that has given only referrals, or is new, has passed on none.
So the newest SOA is kept in memory only. Without one, the guard shows the proof's own SOA and raises its floor to that, as for any marked serial. That is safe if the floor covers every earlier serial,
which a power cut can spoil. So a file names the boot in which the floor was last complete. The tests are in `client/tests/main/guard/denials.rs`.

## The simulator's check

It required that no honest site give a serial below one that any had given. It now excepts a marked denial, if the simulator itself has made more than f sites mute or unreachable for that site within 5 s.
A wrong clock, a slow disk and the site's own restart do not count. It counts itself only if its data was damaged, since it then has no pledge of its own. The planted bug `EagerSoa` is caught beside those three lesser faults.
The exception holds for one site for each serial: a second is judged as before, so one hostile site is always assumed to repeat them.

## Cost

An image grows by 1.5 kB. Each version copies as much, and looks through its changed leaves for the apex. A guard verifies a signature for each denial in doubt, unless the SOA is the proof's own. None of this was measured.

## Attempts to break it

A model that had not written it looked for a falling serial with at most two faults, by reading, and found none.

| Attempt | Why it fails |
|---|---|
| Two incarnations or machines of one site show the same older SOA | A client counts one reply for each site's number |
| An old site and its successor share a number | Their serials differ by the founding's leap |
| A withdrawn site or a stand-in counts itself as absent, and two hostile sites repeat its SOA | That is three faults |
| One site's older SOA matches the serial that two others are sure of | They are sure only if no higher one has been shown |
| Four or ten sites | Each serial still belongs to one site, and repeating it takes f hostile sites and one more fault |
| A guard shows an early seal's serial, and then loses power | The floor is flushed before any marked answer |
| A guard keeps the SOA of a history that was rolled back | A rollback is accepted only at a start, when it has no SOA in memory |

A guard that has lost its state folder counts as new, and may show a lower serial than it had. Two guards that run at once are two voices, even if they share a folder.

**Bug 428, fixed.** A run showed denials without an SOA at withdrawn sites, 141 in 9 s, once the lost sites were back. A site that had pledged for good counted as present, so too few seemed gone.
It now counts as gone for this rule alone, and the same scene gave none. A hostile site gains nothing that silence would not give it.

## Which SOA a denial has

A denial (NXDOMAIN, or an empty answer) carries the zone's SOA. Without one, a validating BIND resolves no unsigned delegation, and PowerDNS Recursor rejects every denial.
So each site uses the newest SOA whose serial equals its own number modulo the number of sites. That is usually up to six serials old, and no two sites show the same one.
A client that takes only what three sites say alike therefore never sees the serial fall. **A client that compares sites must leave the SOA of a marked denial out of the comparison**,
and a monitor should read the serial from a query for the SOA.

| The site finds | A denial |
|---|---|
| Three or more sites absent or withdrawn | Has that older SOA |
| Fewer absent, and it has only just started, as after a restart of all sites | Waits for the usual SOA, and gets SERVFAIL after 500 ms |
| Fewer absent, and it has been serving, as when an outage ends | Waits too, and then has no SOA |
| Fewer absent for over 3 s, as when five sites run and cannot sign | Has no SOA |

A denial also has no SOA if the query has no EDNS, since it could not be marked, or if the site [has no such SOA](../docs/known-issues.md#queries-are-refused-in-an-outage). `septet status` names the sites whose denials lack it.
