# With cgroup v1, the default `memory-limit` ignored the limit of a parent cgroup

**Found by** the model-run tester `reports`.

**Symptom.** In a container whose limit of 512 MiB is set on its parent, a node planned its budgets for 2 GiB.

**Cause.** `ReadCgroupMemoryLimit` read `memory.limit_in_bytes` of each visible ancestor, and a container sees none.

**Fix.** It also reads `hierarchical_memory_limit` in `memory.stat`. Only a mock of those files was used.

**Tests.** `CgroupMemoryTest.FindsTheLeastLimitOfEitherVersion`, which fails without the fix.
