# `read_parts` of many small parts failed on every node

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** 45,000 parts raised `UnavailableError` after 32 s.

**Cause.** A node is silent until it has read a whole batch, which took longer than a try. Each try started over.

**Fix.** A batch has at most 10,000 parts and 64 MiB, and a quarter as many parts after a failure. A try continues after the last
answered batch, whose time does not count towards the timeout.

**Test.** `test_reads_are_divided_until_the_node_answers_them` in `tests/python_client/test_client_recovery.py`. The reproduction
is `tests/reproductions/python_read_parts_times_out_while_progressing.py`.
