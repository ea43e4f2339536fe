# After two lost zonal buckets, a repair discarded parts and listed no loss

**Found by** simulator seeds 90027375 and 90033223, on commit 88ec309.

**How it showed.** An acknowledged part was absent after `--discard-lost`, whose report had no loss.

**Cause.** The repair marks the first empty slot of such a log as lost, and that slot stands for all later ones too (S77). The writer had stored a
checkpoint that covered exactly this slot, and had crashed before its head named it. The salvage started from that checkpoint, and saw no gap.

**Fix.** If a checkpoint reaches the end of a log in an abandoned set, and the last slot has no segment, the salvage lists the end as lost.

**Rejected.** Placing the mark after every listed checkpoint misses one that a paused writer stores later.

**Test.** `RepairListsTheLostEndAfterACheckpointThatNoHeadNames` in `tests/node/zonal_test.cc`.
