# Python returned the asked namespace as an operation's home

**Found by** a model-run review of the Python client of 2027-01-09.

**How it showed.** `wait_for_operation` and `abort_operation` in the source of a rename returned that source as `namespace`, although the home was the target.

**Cause.** The client ignored the `namespace` of the reply. Before claims (S48), it was always that of the request.

**Fix.** It takes the reply's, unless that is absent or empty.

**Test.** `test_wait_and_abort_outside_the_home_return_the_home`.
