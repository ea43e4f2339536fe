# Python's publish timed out on a slow link

**Found by** the model-run `test_clients` test of 2027-01-08, on commit 6958471.

**How it showed.** At 512 kbit/s, every try of 1.5 MiB ended with a timeout.

**Cause.** The wait for the response started while megabytes were still in the socket's buffer, and one timeout covered a whole
piece.

**Fix.** The socket holds at most 128 KiB of unsent bytes, and the timeout bounds each `send`.

**Test.** `test_upload_that_progresses_has_no_timeout` in `tests/python_client/test_client_recovery.py`. The reproduction is
`tests/reproductions/python_upload_times_out_while_progressing.py`.
