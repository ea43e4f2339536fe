# The condition check backed off although each retry used other keys

**Found by** CI, in the load scenario `key_write_limit`.

**Symptom.** The slowest first commit after a takeover took 3.81 s, with a limit of 3 s.

**Cause.** A throttled [check](condition_check_passes_without_refusal.md) adds 32 keys, which admit no further write for a second. Meanwhile its backoff grew to the maximum, so it was
up to 0.3 s late in finding that they were free. The paused leader resumed in that time, won some bindings, and needed 1.4 s for a check of its own.

**Fix.** While the check rotates over all its keys and the node's writes are not limited, it waits only 10 ms between its tries. It still needs the same refusals.

**Cost.** In that second, the check sends about three times as many writes.

**Test.** `key_write_limit`, which takes 2.61 s. The mean of seeds 1 to 8 fell from 4.3 to 2.8 s, mostly because seed 5 had taken 14.3 s. Seeds 4 and 5 still take 3.7 and 3.9 s.
