# After an outage, `read_parts` sent one part in each request

**Found by** the model-run `review_d` test of 2027-01-08. The fix of
[python_read_parts_times_out_while_progressing](python_read_parts_times_out_while_progressing.md) had caused it.

**How it showed.** A call took 112 s instead of 0.3 s.

**Cause.** Each failure made the batches smaller, and nothing made them larger.

**Fix.** They double after each quick answer.

**Test.** `test_batches_grow_again_after_failures` in `tests/python_client/test_client_recovery.py`. The reproduction is
`tests/reproductions/python_read_parts_stays_at_one_part.py`.
