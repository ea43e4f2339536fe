# A leader reported a receipt horizon that was not in effect

**Found by** the model-run simulator seeds 6005044 and 6080335 (S14).

**Symptom.** In a split namespace, an operation was `committed` without evidence, or `below_horizon`, although the store still had its receipt. After a crash of the leader, the receipt came back.

**Cause.** A `BELOW_HORIZON` reply did not wait for the record that had raised the horizon. With one shard, the search for live parts that follows the reply waits for
that record. After a split, the search reads other shards.

**Fix.** The reply waits for the shard's appended records (S5).

**Cost.** That reply may take one store write longer.

**Test.** `LivePartTest.ReportedHorizonSurvivesACrashOfTheLeader`. Both seeds pass with the fix.
