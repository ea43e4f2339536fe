# A restored leader reused a collected slot after a pause of its machine

**Found by** the model-run fixer `zonal`, in a search for other limits on the age of a read. A unit test and a model show it; it has no script, since it needs a memory snapshot.

**Symptom.** A process is restored from a snapshot, and has forgotten its last segment. It reads its open head, and its machine is paused with its clock. The log is sealed and collected.
The process resumes, finds the slot empty, and acknowledges a segment that nobody reads. In the same way, it proves a read that misses the forgotten segment.

**Cause.** The head was read beside the write or the reads of the slots, and counted for 1 s by the process's own clock (`min_deletion_delay`). The model lacked the deletion of a sealed log.

**Fix.** `SlotTracker` accepts only a read of the head that was sent after the slot was durable and checked, or was found empty (S5, S15). A process cannot tell whether it was restored,
so every segment and every read proof needs that. An unrepeated segment no longer starts a round beside its write.

**Cost.** One more GET in sequence for each commit and each read proof. The figures are from `deed-load-sim SCENARIO`, seed 1.

| Scenario | Publish p50 / p99 in ms, before | After | Resolve, before | After |
|---|---|---|---|---|
| `healthy` | 80 / 138 | 103 / 170 | 39 / 90 | 62 / 115 |
| `brownout` | 140 / 266 | 185 / 311 | 86 / 183 | 123 / 251 |

The requests of `healthy` cost $1.01 per million parts instead of $0.99. Several latency targets of `sim/load/scenarios.toml` are now missed. The rename p99 of
`AThousandRenamesPerSecondMoveNoTable` rose from just under 500 ms to about 600, and its bound to 650.

The first version spaced the confirming rounds like the others, by a quarter of a write, and had 107 / 181 in `healthy`. It also missed `recovery_s` in seed 1 of `default_table_burst` and
`default_table_slow_cpu`, each time because of a late split, and in none of nine and three other seeds. Both scenarios are near the threshold for a split, so other changes may tip them too.
The resharder now judges a full link by the durable position, which excludes this read.

**Tests.** `RestoredWriterTest` in `tests/log/log_test.cc`, `tests/log/slot_tracker_test.cc`, and the mutants `head_read_precedes_write` and `head_read_precedes_slot_reads`, also in `model/restored_writer.pml`.
