# Transfers through the gateway failed on a slow link to the store

**Found by** the model-run `gateway` test of 2027-01-08, on commit 6958471.

**How it showed.** At 2 MiB/s, `aws s3 cp` of 80 MiB got 503 three times, and failed after 164 MiB on the link. A download failed likewise.

**Cause.** The gateway waited 25 s for an upload or a batch of a read, and then cancelled its transfers. The ten parts shared the link, so none finished.

**Fix.** These waits use [the timeout that counts from the last progress](backup_never_progresses_on_slow_link.md).

**Cost.** On a slow link, the answer can come after the client's own timeout, so that the client sees no 503 before its retry.

**Test.** `test_gateway_finishes_an_object_and_a_part` in `tests/e2e/test_slow_link.py`. The reproduction is `tests/reproductions/gateway_slow_link_fails_uploads.py`.
