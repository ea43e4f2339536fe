**Open.**

# A removal of scattered parts is refused for its memory

**Found by** the model-run tester `ttl_memory_fixes`, in the fix of [renames_of_wide_parts_exceed_memory_limit.md](renames_of_wide_parts_exceed_memory_limit.md). Version 0.5.0 commits it.

**Symptom.** With a `memory-limit` of 256 MiB, one transaction that removes every 60th of 60,000 flushed parts is refused with `invalid_manifest`. So is a DeleteObjects of these keys.

**Cause.** Each name pins its whole decoded block of 64 KiB, and `OperationPreparer::ReadBlocks` limits the sum.

**Why the limit stays.** The blocks are really held: 20,000 scattered names would pin 1.3 GB, which ends a node in a container. The refusal is clear and changes nothing.

**Possible fix, not attempted.** Keep only the entries of each block that the operation can look up. Each lookup of the planner must then be covered, or it would take a stored part for absent.
