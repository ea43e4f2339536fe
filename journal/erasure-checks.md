# An erasure refuses what its caller may not expect

A model-run review of version 0.4.0 showed that `deed gc erase` ended the undo of every drop without a message. It also exited
with 0 while a versioned bucket, an open upload or the upload of a crashed node kept the erased bytes.

**Views and drops.** The erasure asks each loaded namespace, and each unloaded one that retains parts. It does so after the round that
fixes which views it may end (S81). A check before that round would answer up to 10 s sooner, but would miss a drop in between.
Every open view counts, because its namespace may retain a part by the time of the request. There are two flags, so that a script
that always ends the views of queries still cannot end an undo.

**Open uploads.** The pool cannot tell whether an upload holds removed bytes. So the erasure counts the gateway's multipart uploads,
and the chunks that the logs hold both in its first cut and in the one that shows its last request executed. Those holds are in the
checkpoints already. Counting the holds of one cut would count every running publish. The small files of a staged upload are not counted.

**Unrecorded objects.** The erasure restarts the shared cursor of the sweep, and lists at full speed. The cursor states the round in
which its last complete pass started, so the pages of every actor count. A listing of its own was rejected, because its results would
be lost in each round that another actor commits first. A small pool is listed within a round that the erasure needs anyway. In a large one,
the recorded objects are deleted first. The listing is sequential, so by calculation 900 million objects take about a day.

Each figure is from one run with one node, default settings and `--latency s3`, on a loaded machine. Each round takes 10 s.

| Loaded namespaces | 0.4.0 | Now | A refusal |
|---|---|---|---|
| 1 | 92 s | 92 s | 10 s |
| 2,000 | 92 s | 103 s | 26 s |

The tests are `tests/e2e/test_erasure.py`, `tests/stores/test_probe.py`, and the two cases of `ErasureTest` that name the sweep.
