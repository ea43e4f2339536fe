# `unerased` was 0 in a pool without servers

**Found by** the model-run `user` test, on 0.3.0.

**Symptom.** `deed gc status` and `deed du` reported no garbage in a backup that stored 3 MB of removed parts.

**Cause.** The figure was the sum of the reports of running leaders.

**Fix.** A round without an open log of a server computes it from the index entries of packs and segments. A first attempt subtracted
the index's two totals. It left 25 KB after an erasure, because objects without file bytes are in one total only. Keeping a sealed
log's report was rejected: a command ends before it has made one.

**Cost.** Such a round reads the part of the index that has packs and segments. The estimate is too low for shared files.

**Test.** `test_status_has_unerased_bytes_without_a_leader` in `tests/e2e/test_collector_status.py`.
