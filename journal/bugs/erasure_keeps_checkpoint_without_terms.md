# A log without terms reported an erasure and kept its old checkpoints

**Found by** seed 71014411, on 0.3.0.

**Symptom.** Checkpoints from before an erasure request remained after it. They name blobs by their hashes.

**Cause.** A rewrite only made snapshots due, and such a log has none.

**Fix.** A rewrite always writes a checkpoint, unless the log has none.

**Cost.** One small checkpoint of an idle log for each erasure period.

**Test.** `tests/node/idle_log_erasure_test.cc`.
