# How the warden uses a token

**The problem.** A [ticket carries a seal](tickets.md), so brief use of a site key gives a brief hold. That is worth little while
the key is a file, since brief use then includes a copy. A PKCS#11 token keeps the key, but brings a vendor's C library, which may block,
crash, start threads, and open descriptors without `O_CLOEXEC`. The warden has one loop, and starts the replicas.

| Where the library runs | Against it |
|---|---|
| In the warden's loop | A hung token stops restarts and handovers |
| On a thread of the warden | A hung call cannot be ended. A crash ends the warden, and so the site. Replicas inherit its descriptors, and Landlock does not guard a descriptor that is already open |
| In one lasting child process | It needs code to notice a dead session, and to find the token again |
| In a new child process for each use | Each use pays for a start and a login |

We took the last, by reasoning: a site signs once in ten minutes. With SoftHSM2 one use took 24 ms at the median of 50, and 42 ms at worst, on a busy machine.
The warden also tests the key every 30 s, so that the alert comes before the recovery. A ticket's signature is verified before it is used.

**The warden's machine is unchanged.** It hears that a candidate is ready only when the ticket has been signed. Had it heard at once, it would
have restarted a healthy replica after 20 s, for a handover that could not begin. An outage now looks like a candidate that is slow to catch up,
which the model already covers. A key in a file takes the same path.

**A wrong PIN is tried once.** The refusal is noted in `warden/refused-pin`, since systemd restarts the warden and `site check` is another
process. The note names the PIN file's inode and time. A hash of the PIN would give a short one away. Noting each try *before* the login
would also cover a helper that is killed in the middle, but then a token that once hung would need an administrator. That case is
left to a second rule: no PIN is presented while the token says that it is the last try.

**Plain settings, not an RFC 7512 URI.** Three options say the same, need no parser, and leave no place for `pin-value`. They are kept in
`warden/token.toml` and not in site.toml, which replicas are given, and whose last good version would outlive a correction.

**An existing key can be imported.** That is weaker than a new key, since old copies stay valid. But a new key takes five people's approval,
and without the import most running sites would keep their files.

**Two periods.** The test of a stolen key on real processes offered its second ticket with the seal of the first. It still passed when we removed
the Rule that a change of incarnation voids tickets. A new one gives the thief three later seals, and fails without that Rule. A test of the ledger
tries 36 plans for presenting such tickets around two turns of the warden, and fails if a ticket's seal may be old. One turn is not always
enough: a thief's resharing that is open voids the warden's first ticket. Neither test measures time; that turns come once a period is tested apart.

**What was not tested.** Only SoftHSM2 2.6.1, which never locks. So the checks for a locked token and for the last try have met no real
token, nor have the curve's second name and the settings for the unit. A token that is reached over TCP can be reached by a replica
too, though without the PIN.
