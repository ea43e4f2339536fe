# The feed could not continue a listing that included an unresolved transaction

**Found by** the model-run simulator seeds 3010302 (S62), and 6007885, 6021020, 6032145, 6056656 and 6066521 (S60).

**Symptom.** A leader crashed between the two phases of a transaction, and a node listed the table from the store. The feed from that revision was
`expired` at once, as if from a copy of the pool. If another shard had a change first, the feed delivered it with a revision that no log had. Its entries were correct in that seed.

**Cause.** Such a listing resolves the intent in memory (S42), at a position that no leader ever has. The feed used it like a position of the log.

**Fix.** The revision also has the stored position of each such shard, and the tries that were resolved in memory. The feed starts at the stored positions, omits
those tries, and returns a new revision only once it has passed them all (S62).

**Rejected.** Answering `expired` for every such revision is simpler, but the feed promises to continue across takeovers.

**Cost.** Until a leader has resolved those tries, a feed with later changes answers `unavailable`. A revision that a node of 0.3.0 issues or reads behaves as before.

**Tests.** `AcknowledgementTest.FeedContinuesFromARevisionWithAnUnresolvedRename`, and `FeedAfterCrashTest` for split tables. The six seeds pass with this fix alone.
