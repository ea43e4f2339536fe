# During an erasure, a write to an unloaded table waited 10 s for space

**Found by** a model-run reading of the code, and shown by the test below, in which the write took 9.6 s.

**Cause.** An erasure request suspends all unloading, but woken tables counted against `buffer-limit` until they were overdue. The wait could free nothing.

**Fix.** The unloader stops counting them at once while a request is active.

**Limits.** Without an erasure, [that wait](woken_large_tables_block_other_writes.md) remains. The tables that are woken during a request have no memory bound.

**Test.** `WokenShardsTest.TablesThatAnErasureKeepsLoadedDelayNoAdoption`.
