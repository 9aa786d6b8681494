# Bugs H34 and H29: between continents, updates are late around faults

**Open.** A model that wrote none of the code found both at commit 82180db4, before the stable leader.

- **H34.** With the delays of `deploy/world.csv`, 24 of 216 random seeds of the simulator broke a promise. In all that were read, an update waited for over 2 s beside five sound sites. Mostly a third fault had just ended, and in one seed there were only two. Seeds 982000009 and 982000038 still fail with the stable leader.
- **H29.** On real processes, with two sites dead, updates took up to 3.2 s after a cut of a third had healed. The links returned up to 1.3 s after the network did, since a dial waits for the kernel's next SYN.

H34's cause has not been traced. For H29, dialling a silent peer afresh every 100 ms has not been tried.

**Test.** `known_bug_h34_random_faults_keep_the_two_seconds_between_continents`.
