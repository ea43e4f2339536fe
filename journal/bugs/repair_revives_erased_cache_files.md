# A repair made a disk cache keep erased bytes

**Found by** the model-run test `clients`, on version 0.5.0.

**How it showed.** A node was down during an erasure and a repair of `gc/state`, and kept its cache files afterwards.

**Cause.** The generation of the files was the count of erasures, which a repair resets, and which repeats after a restore of the pool from a copy.

**Fix.** Each erasure, and each repair of the state, stores a random id instead (S187).

**Cost.** A repair of `gc/state` empties all caches.

**Test.** `test_repair_of_the_collector_state_revives_no_file` in tests/e2e/test_disk_cache.py.
