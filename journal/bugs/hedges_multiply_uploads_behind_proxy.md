# Hedges multiply small segments behind a slow proxy

**Found by** the model-run `test_final` test of 2027-01-09, on commit e073fb6.

**How it shows.** An import of 15 parts of 200 KB through a proxy of 1 MB/s uploads 7.7 times their bytes, and takes 23 instead of 3 s. Version 0.3.0 does the same with
`--concurrency 1`. [A smaller window](backup_of_small_parts_fails_on_slow_link.md) has made it the default; that fix stays, since its bug failed the command.

**Cause.** The proxy's socket buffers accept a whole segment. The PUT of one of up to 256 KiB then looks like a lost reply, and is hedged repeatedly.

**Attempt.** An initial window of 1 MiB left 3.9 and 6.3 times the bytes, and failed `test_commits_of_many_small_parts_finish`.

**Fix.** The hedge delay includes the measured delay per byte, and doubles while read-backs find no object. The import uploaded 1.8 times its bytes in 6 s.

**Test.** The script of this name.
