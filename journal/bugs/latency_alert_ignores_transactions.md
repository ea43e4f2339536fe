# The latency histograms omitted transactions and batches

**Found by** the model-run `user` test, on 0.3.0.

**Symptom.** Inserts through an upload and a `put` took seconds, and `DeedPublishLatencyHigh` did not fire.

**Cause.** Only the handlers of a single publish and a single resolve recorded their latency.

**Fix.** The commit that all mutation handlers share records each transaction with a `put`. Batch resolves and batch reads record
one resolve each.

**Cost.** None. The time of a separate upload request is not included.

**Test.** `test_histograms_include_transactions_and_batches` in `tests/e2e/test_metrics.py`.
