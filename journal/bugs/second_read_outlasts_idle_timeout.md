# The second read of local files outlasted the node's idle timeout

**Found by** the model-run `review_d` test of 2027-01-08. The fix of [upload_misses_mmap_write](upload_misses_mmap_write.md) had
caused it.

**How it showed.** Python and `deed publish --node` could not upload a large or slow part.

**Cause.** The connection was silent while the client read all files again.

**Fix.** The extra read comes first, before the request starts.

**Test.** `test_upload_reads_nothing_after_its_last_file` in `tests/python_client/test_client_recovery.py`. The reproduction is
`tests/reproductions/second_read_outlasts_idle_timeout.py`.
