# Bug 291: in a state folder that a group shares, only the first user could save a seal

**How it showed.** In an attack on [the fix of bug 261](bug-261-stranger-locks-a-guard.md), on real processes. Two users ran `septet status` with one folder, to which their common group could write.
The second could not open the lock, said that a rollback could be missed, and never saved a later seal.

**Cause.** The lock was given the folder's owner and group in one call, which fails as a whole for any other user but root. It so kept its maker's group, whose members could hold it. The umask also narrowed its mode.

**Fix.** The group is given in a call of its own. The mode is set afterwards, whatever the umask, and admits a group only if that is the folder's.

**Test.** client: `all_who_can_write_to_the_folder_can_open_a_lock_and_nobody_else` has the modes, and was seen to fail without the fix under a umask of 022. The change of group needs two users, and has no test.
Run again, the first case saved the later seal.

**Cost.** None that we know of.

**An attempt to break it,** by reading only, found nothing lasting. No stranger can open the lock between its making and its mode, since it begins with 0600. A member of the group who comes in that moment is refused once.
