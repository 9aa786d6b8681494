# The rate limit's table

It is on the path of every UDP reply, must have a fixed size, and faces someone who forges addresses.
The choices were made by reasoning, and no alternative was built.

- **Shared, not one for each thread.** The kernel picks the thread by source port, which the forger
  chooses, so the limit would be multiplied by the number of threads. The cost is one atomic addition.
- **No keys in the slots.** With keys a collision evicts, and a flood from other addresses resets the
  victim's count. Without, a collision shares an allowance: it errs towards limiting, and slip keeps
  the bystander served. The hash has a secret multiplier.
- **No names in the key.** A registry has millions of signed referrals to rotate through. Since a
  network's whole traffic then counts together, the default is a generous 1,000 a second.
- **Judged after answering**, because only the answer tells its class. It saves the victim's
  bandwidth, not our processor.

