# The feed missed an acknowledged rename

**Found by** the model-run `history` test of 2027-01-08, on commit 6958471.

**How it showed.** After a rename from a namespace with another leader was acknowledged, a read of the changes with a timeout of 0
was empty, in 60 of 60 tries.

**Cause.** The home answered at its decision, but a position contains a transaction only after its resolution. Resolves and
listings check intents (S42). Everything that works from positions does not.

**Fix.** S47: `committed` is reported only once all resolutions are proven. The decision names its operation. Every path that
reports an outcome at a leader goes through `OutcomeFinder::CreateProof`, which joins the completion of that decision. A read from
the store checks that each shard has lost its intent, and a node that can write starts the takeovers that this needs.
An empty answer of a split namespace could also hide an acknowledged publish that followed a half-applied transaction or a split.
The call now waits for the missing shares, and answers `unavailable` after 2 s.

**Cost.** A transaction across shards takes three store writes instead of two, and stays `unresolved` while one of its shards has
no leader. In the load simulator, with seed 1, the p50 of a merge's transaction in `one_table` rose from 202 to 293 ms and its p99
from 506 to 671 ms, so that scenario misses its mark of 250 ms. The p99 of `cross_table_renames` rose from 304 to 372 ms. A
decision that 0.3.0 has logged names no operation, so its outcome does not wait.

**Rejected.** Checking intents in the feed would leave `prior_index`, the timeline and erasures wrong.

**Failed attempt.** At first, a wait for an outcome only polled the intents. After all leaders had crashed, it stayed `unresolved`
although a server ran, because reads start no takeover.

**Test.** `AcknowledgementTest.FeedHasAnAcknowledgedRename` and `OutcomeIsUnresolvedWhileAShardCannotApplyTheRename`. The
simulator checks each acknowledgement, and each empty answer of the feed, whatever its timeout and shards. The mutant is
`acknowledgement_before_resolution`. The reproduction is `tests/reproductions/feed_misses_acknowledged_rename.py`.
