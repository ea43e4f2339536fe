# A delayed try of `write_file` replaced the content of a later call

**Found by** a model-run test of the clients.

**How it showed.** The network delayed one PUT of an open upload for 12 s. It arrived after a later PUT of that path, and the part committed with the older content.

**Cause.** The node ordered the PUTs by their arrival, and the finishing request named no content.

**Fix.** Each PUT has a `put_number`, which the Python client assigns to each try. The node refuses a lower one, and the finishing request must list the number of each file. It lists no paths, since 100,000 long ones would exceed the limit of a JSON body. The cost: a finishing request without the list now gets 400, so clients of 0.5.0 must be upgraded to use open uploads.

**Test.** `test_delayed_put_with_a_lower_number_has_no_effect` and `test_finishing_requires_exactly_the_puts_that_the_upload_has` in `tests/e2e/test_open_uploads.py`.
