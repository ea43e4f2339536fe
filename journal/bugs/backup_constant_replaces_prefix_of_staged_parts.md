# A backup's constant replaced the prefix of staged parts

**Found by** CI, in all seed batches under ASan.

**How it showed.** An erasure crashed in its search for staged parts. The release build passed.

**Cause.** [The fix of staged copies](recovery_leaves_staged_copies_after_erasure.md) moved the backup's `kStagedPrefix` into a header. The catalog has an inline constant of that name and another type, and the linker kept only one.

**Fix.** It is now `kStagedCopyPrefix`. A search found no other name of two inline constants.

**Test.** `./run sanitize`.
