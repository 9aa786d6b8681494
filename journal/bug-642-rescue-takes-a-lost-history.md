# Bug 642: a rescue took a history that a rollback had abandoned

**Found by** a model that read the store for lost data.

**How it showed.** After an accepted rollback, one survivor still had the higher, abandoned history in `data/20270101`. The rescue gave no warning, and the new cluster denied a saved name.

**Cause.** `rescue withdraw` took the greatest height among a site's folders, and `rescue settle` among the testimonies. Heights order versions only within one history.

**Fix.** Both now compare [the pauses](rollback.md) first. A site testifies to the history of its latest incarnation, and names each folder that it leaves out. A renamed folder of the same history still counts, since it may hold saved updates.
`settle` refuses testimonies of two histories until `--history-of` chooses one. The other still counts as a withdrawal, so a forked site can be the third survivor. A survivor whose own testimony is of another history needs `--drop-own`.
Choosing by date was rejected: the operators may have gone back to the earlier history.

**Cost.** `settle` verifies the version in every testimony, and holds two in memory at a time. It verified only the highest before.

**Test.** lab: `a_rescue_never_takes_a_lost_history_for_being_higher`.
