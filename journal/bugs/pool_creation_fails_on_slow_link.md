# Creating a pool fails on a slow link

**Open. Found by** the model-run test of [backups on slow links](backup_of_small_parts_fails_on_slow_link.md).

**Symptom.** At 1.4 MB/s and with `--timeout 3`, the first backup of a part of 1 KB fails with `unavailable`. With `--timeout 30` it takes about 6 s. A `deed publish` that creates
its pool fails too. The default timeout and chunk size need about 280 KB/s.

**Cause.** The probe of a new pool writes one chunk. `OpenPool` has one deadline for all its requests, which progress does not extend.

**No fix was tried.** Tracking the progress of that PUT is not enough, since the deadline has then passed for the later steps. Each of them needs its own timeout.

**Test.** `test_backup_creates_its_destination` is expected to fail.
