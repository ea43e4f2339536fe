# `resolve_parts` failed for wide parts

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** 3,000 parts of 200 files got `too_large`.

**Cause.** Batches were limited only by count, and the node also limits their manifests.

**Fix.** A batch is halved after `too_large`.

**Test.** `test_resolves_are_divided_until_the_node_accepts_them` in `tests/python_client/test_client_recovery.py`. The
reproduction is `tests/reproductions/python_resolve_parts_exceeds_manifest_limit.py`.
