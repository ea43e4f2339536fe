# A large publish made the node disconnect the files of a wide upload

**Found by** the model-run tester `clients`.

**How it showed.** Beside a publish of 768 MiB, 1,416 of the 5,000 concurrent PUTs of an open upload were disconnected, although their client sent 20 MB/s.

**Cause.** Each PUT reserved 16 KiB before its bytes arrived, so each counted as a slow client that held memory.

**Fix.** A PUT waits for its next 4 KiB without a reservation. It then reserves a piece, and fills it only with the bytes that have arrived.

**Cost.** The body of such a PUT is read in steps of 16 KiB and copied once more. The effect on its rate was not measured. Each waiting PUT holds up to 4 KiB outside the budget.

**Test.** `test_put_that_waits_for_its_client_holds_no_memory` in `tests/e2e/test_open_uploads.py`, and `tests/reproductions/wide_upload_is_disconnected_beside_large_publish.py`.
