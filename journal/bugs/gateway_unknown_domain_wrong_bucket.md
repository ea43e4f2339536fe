# A virtual-host request under an unknown domain reached another bucket

**Found by** the model-run `gateway` test of 2027-01-08, on commit 6958471.

**How it showed.** A GET, PUT or DELETE of the key `events/state` in the bucket `logs` applied to the key `state` of the bucket `events`.

**Cause.** A `Host` outside `--s3-domain` was read in path style, and only CreateBucket checked for it.

**Fix.** The gateway refuses every request whose `Host` is a name with a dot outside `--s3-domain`. The option takes several
names, and rejects a value with a scheme or port, which could never match. No weaker rule works, because the two styles can send the same bytes.

**Cost.** A path-style client behind a DNS name now needs `--s3-domain`, as the manual had asked.

**Test.** `test_a_virtual_host_put_is_stored_or_refused` and `GetResourceTest.SelectsTheLongestOfSeveralDomains`.
