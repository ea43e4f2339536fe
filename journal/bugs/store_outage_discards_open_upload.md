# A store outage discarded a whole open upload

**Found by** the model-run tester `leads`.

**How it showed.** After a PUT had timed out while the buffer was full, its repetition and the finishing request got 404.

**Cause.** The timeout of a wait for memory became the error of the whole writer. The script passed before this fix, since its PUT no longer timed out while the store answered with errors. A store that did not answer still ended the upload.

**Fix.** The timeout fails that PUT and those that have queued behind it for their own timeout. Its file is removed from the writer, and stays incomplete until it is sent again.

**Test.** `test_store_outage_fails_only_the_waiting_put` in `tests/e2e/test_open_uploads.py`, and `tests/reproductions/store_outage_discards_open_upload.py`.
