//! Leaves, the trie, answers and proofs.
