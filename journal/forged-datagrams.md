# Whose update is checked next

Only a signature check tells a forged update from a real one, and UDP has one core for that. Its queue was first come,
first served, so a flood filled it and real updates got SERVFAIL.

A scripted server showed what stock clients do. Both `nsupdate` 9.18 and `knsupdate` give up at once on SERVFAIL, and send
again 3 s after silence.

| Option | |
|---|---|
| Reply with TC, to move real senders to TCP | It would beat invented addresses too. But neither client went to TCP after a truncated SERVFAIL. |
| Cookies | An update is signed with its options, so one that was refused for its cookie would have to be signed again. |
| More cores | A forgery costs its sender nothing, and queries need them. |
| **Take turns** | It needs nothing of the client. |

`server/lobby.rs` gives each /24 or /48 a line, and calls the lines in turn. An attacker who invents addresses has any
number of lines, so every second turn goes to the 4,096 addresses from which an update was last saved. A replay earns no
place there. An update that finds no room is dropped in silence. With checks held up and 80 MB of forgeries sent, a real update is
now among the next three to be checked. Before, the same test got SERVFAIL.

Nothing tells a registrar's datagram from one that bears its address, and a new replica knows no addresses. For those
cases there is only TCP.
