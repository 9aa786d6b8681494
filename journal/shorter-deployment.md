# Half the steps to found a cluster

Four sites took 53 commands, and 35 files passed by hand. No machine may see two sites' secrets, and the founder is not trusted.

| Four sites, one registrar, up to the DS record | Commands | Files | Lines of text |
|---|--:|--:|--:|
| Administrators make keys | 4 | | 4 |
| Sites install the package, and make keys | 8 | 4 | |
| Operators and the registrar make keys | 4 | 4 | |
| The founder writes the genesis and the bundle | 1 | 8 | |
| Two operators and two administrators endorse it | 4 | | 4 |
| Sites join and start | 4 | | |
| The founder prints the DS record | 1 | | |
| All | 26 | 16 | 8 |

Eight of the files that went became lines of text. Four of those lines travel with the fingerprints, which were compared in words before too.
The other four go from an administrator's terminal into their own command.

- **The package** makes the user and the folders, and brings the units. They name `septet` without a path, so one unit serves with and without it.
- **The bundle** is a plain tar file. Only three names are taken from it, as plain files, and the genesis has the digest of the other two.
- **An endorsement** replaces a proposal that went from hand to hand after the cluster had started. It is an approval of a fixed, expired proposal, so the
  check is the same code. It comes before any site starts, so a wrong key is found while it costs nothing.

Not built:

- A meeting point on the founder's machine, to which sites send cards and from which they fetch the bundle. It would leave no file to pass, but is a new
  service that strangers can reach, needs its own secret to keep the zone private, and needs everyone at their desks at once.
- Signing each public file with its own key. That shows that somebody once held the key, and not that those who are to give orders have seen this genesis.
