# A removal of scattered parts was refused for its memory

**Found by** the model-run tester `ttl_memory_fixes`, in the fix of [renames_of_wide_parts_exceed_memory_limit.md](renames_of_wide_parts_exceed_memory_limit.md). It was never released.

**How it showed.** With a `memory-limit` of 256 MiB, one transaction that removes every 60th of 60,000 flushed parts was refused with `invalid_manifest`. So was a DeleteObjects of these keys.

**Cause.** Each name pinned its whole decoded block of 64 KiB, and `OperationPreparer::ReadBlocks` limits the sum.

**Fix.** The `BlockSet` of such an operation records the names for which it lacks a block, and pins only their entries. Any other use of that block is a miss, which pins it whole, so no stored part can count as absent.
Each read takes only as many blocks as fit in a 16th of the memory for copied manifests.

**Cost.** Many scattered names take more rounds of reads. A transaction across leaders still pins whole blocks in each participant, which refuses nothing.

**Test.** `SourceManifestTest.OnlyTheManifestsOfScatteredNamesCount`.
