# The room at the brake stays in the Merkle path

The room in a registrar's quota, and that at its brake, are signed as the first two entries of an acknowledgment's path. They are labelled, and are no hashes. The second was put there so that release 0.1.0 would take it for one.
No site of that release is left to talk to, so the question was whether to give them fields of their own.

| Option | |
|---|---|
| A field in the leaf | The leaf's bytes are documented. Every registrar's checker would compute another root, and stored receipts would need a second format |
| A field after the roster, under the same root | A checker that folds the documented path would no longer reach the root that is signed |
| A field with a signature of its own | Old checkers could ignore it, if they allow trailing bytes, which the docs never promised. It doubles the signatures to make and to check |
| **Keep the entries, as a part of the format** | Kept |

The entries are read by registrars' programs, and lie in receipts that are meant to last. They are safe there: a hash that begins with one of the 31-byte labels would take 2²⁴⁸ tries to find.
[The format](../docs/receipts.md#the-room-in-the-quota) and the code now both say that a path has entries, of which the first two may be these.
