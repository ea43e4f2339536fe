# An open upload finished although the latest PUT of a file had failed

**Found by** a model-run test of the clients.

**How it showed.** A PUT got 503 from the rate limit, and the part committed without its file.

**Cause.** Only a PUT that reached its handler marked a file as incomplete. No node can know of one that never arrives.

**Fix.** The finishing request lists its PUTs; see [delayed_file_put_replaces_later_one.md](delayed_file_put_replaces_later_one.md). The script now tries both a request without the list and one with it.

**Test.** `test_a_file_whose_request_never_arrives_blocks_finish` in `tests/python_client/test_open_upload_calls.py`.
