# A batch read waited for its own memory, and blocked others

**Found by** the model-run tester `ttl_memory_fixes`.

**Symptom.** At 256 MiB, a read of 60,000 parts got 503 at its timeout instead of 413, and a read that fits timed out behind it.

**Cause.** A batch read holds up to three reservations. Each was compared with the whole overdraft, although the earlier ones kept a part of it.

**Fix.** Each later reservation is told the overdraft of the earlier ones, and fails with `too_large` if the rest cannot suffice.

**Tests.** `test_batch_read_does_not_wait_for_its_own_memory`.
