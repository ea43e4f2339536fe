# `deed scan --node` failed at a small `memory-limit`

**Found by** a model-run test.

**How it showed.** A scan of 120 parts of 600 KB through a node with a limit of 256 MiB exited with `too_large`.

**Cause.** The command sends batch reads of up to 64 MiB, and that node permits 54 MiB.

**Fix.** The command halves a batch that gets `too_large`, and streams a single part that does.

**Test.** `test_scan_divides_a_batch_that_cannot_fit` in `tests/e2e/test_memory_limit.py`, and `tests/reproductions/scan_fails_at_memory_limit_of_node.py`.
