# A step of the store's clock postdates commits

**Fixed** by [making timestamps labels](../timestamps.md). It is what remained of [short_store_clock_step_postdates_commits](short_store_clock_step_postdates_commits.md).

**How it showed.** The store's clock was 10 minutes ahead for 5 s. The commits of that time kept a future `commit_time_ms`, and their successors had an earlier one.

**Cause.** A node followed a lead of the store's clock after 2 s, because a pause of its own machine looks the same.

**Fix (S83, S260).** A node whose clock has agreed with the store's ignores that lead for its commit times. Only the bounds for restores and TTLs follow it. If a commit time is ahead for another reason, its successors are later still.

**Tests.** The script, and `CommitTimeTest` in `tests/node/commit_time_test.cc`.
