# Properties exceeded the memory limit

**How it showed.** A node with a limit of 256 MiB led 1,500 tables with schemas of 100 KB, and took 351 MiB.

**Cause.** Properties are a control part, which no flush evicts, and a leader has them both encoded and decoded. A table stayed loaded for the retention period.

**Fix.** Properties of 4 KiB or more count toward the limit that [woken shards](drops_of_idle_tables_fill_memory.md) already had. Above half of it, the unloader evicts the least recently
used tables. Above the limit, a change of such properties and the wake-up of a table wait. This applies only to a node that has a limit to respect.

| Case at 256 MiB, one run each, at a load average of 70 | Peak | Duration |
|---|---|---|
| 1,500 tables with 100 KB, a publish to each, and a read of each schema, in sequence | 105 MiB | 28 s |
| 64 clients create 2,000 tables with 240 KB | 141 MiB | 18 s |
| They then publish twice to each table, in turn | 257 MiB | 85 s |

**Cost and limit.** In the last row every publish wakes a table, so the node commits only 47 a second. It also ends 1 MiB above its limit. The limit does not cover the reads of 64 concurrent
takeovers, which is the likely cause; that was not profiled. A table that must stay loaded, such as one with a view, is not counted.

**Rejected, by reasoning.** Storing the attributes in catalog runs would change the format, and every transfer and view of properties would need a read. Keeping only the encoded copy would
halve the memory, but not bound it.

**Test.** `tests/reproductions/properties_exceed_memory_limit.py`.
