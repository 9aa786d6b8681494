# The draft never looks at a signature

Execution runs some versions ahead of signing, so a leaf that a block edits may still be waiting
for signatures from an earlier block. One replica sees them, because it signed fast or has just
restarted, and another does not. Both must derive the same messages, or signing stalls.

- **Sign whatever has no signature yet.** The obvious rule, and wrong: it depends on that lag.
- **Keep a placeholder for each awaited signature, and fill it in at each rebase.** It can be made
  right, but every waiting version must then be patched, and a leaf has three states.
- **Compare content only.** The draft forgets signatures as it reads a leaf. An RRset is signed if
  it differs from the version before, or if its leaf is being renewed. Every other signature is
  copied later from the signed version before, which by then all replicas have byte for byte.

The third was chosen, by reasoning: the others were not built. Its price is that the draft cannot
ask when a signature expires, so renewal goes by ranges of keys, on a schedule kept by the ledger.

A test runs three drafts through the same random edits: one restarts after each version, one
rebases at random, one never does. It fails when the draft is changed to keep the signatures it reads.

The first signing of 4 million delegations, 2,000 leaves a version and with the signing itself left
out, spent 6.4 s deriving messages, 2.6 s filling in signatures and 4.4 s updating the trie (one
run, on a shared and busy 32-core machine).

A leaf counts its children, so that an empty non-terminal goes with its last child. That count is
left out when deciding which leaves a version touches. Otherwise each new name would fence the apex,
and with it nearly every negative answer.
