# A deleted split table could not be created again with another delimiter

**Found by** the model-run tester `leads`.

**How it showed.** `set_properties` directly after the deletion was refused with `delimiter_in_use`, although the table had no parts.

**Cause.** The deletion limits the table to one shard, but the join follows only afterwards.

**Fix.** The coordinator does not log that refusal for a deleted namespace. The try fails, and the call repeats it until the join has ended. This also covers a rename onto such a table.
Permitting the change at once would let the shards' map and their properties disagree on the delimiter, so that one shard key could be in several shards.

**Cost.** Such a creation waits for the join.

**Test.** `TwoPhasePlanTest.ADeletedSplitTableIsCreatedAgainWithAnotherDelimiter`.
