# The check of the conditions passed without any refusal

**Symptom.** While the store throttled, 25 of 26 checks of S99 passed although no false write had been executed. A store that ignored conditions would have passed too.

**Cause.** After 0.5 s without a 412, a read of the unchanged key counted as a pass. A write that was throttled, dropped or never sent also leaves the key unchanged.

**Fix.** Only a 412 counts, and a write waits for its permit before its timeout starts. At most four checks run at once. The fallback had two reasons, which now have their own remedies.

| Store | Remedy |
|---|---|
| One write a second per key | A throttled check adds up to 32 keys, and later checks run one at a time and use them in rotation. With up to eight keys and overlapping checks, `key_write_limit` took 6.4 s. |
| All replies to writes are lost | No proof exists, since a refusal leaves no trace. A batch interleaves eight false writes of each kind with eight valid ones, and passes only if no reply is usable, all valid writes are applied and no false one is. If requests are dropped independently with probability p, an unsafe store passes with (p (1 - p))^8, at most 1 in 65,536. |

The same change lets the periodic check cover the zonal buckets, and adds S131.

**Tests.** `ConditionVerifierTest.WritesThatTheStoreDoesNotExecuteAreNoRefusals`, `PassesOnlyACorrectStoreWhileMostWritesFail`, `ZonalTest.NodeStopsOnceABucketIgnoresConditions`, and the mutant `throttled_write_counts_as_refusal`.
