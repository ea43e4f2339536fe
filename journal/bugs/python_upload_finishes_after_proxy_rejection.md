# Python's open upload finished without a file that a proxy had rejected

**Found by** the model-run tester `connectors`.

**Symptom.** `write_file` raised after a 413, but `finish` then succeeded, and the part lacked that file.

**Cause.** The client forgot a new path after every `InvalidRequestError`, so that an invalid path would not block `finish`. That class also covers `too_large` and the rejections of proxies.

**Fix.** It forgets the path only after the node's own `invalid_argument`.

**Tests.** `test_a_new_file_that_is_rejected_for_its_size_blocks_finish`.
