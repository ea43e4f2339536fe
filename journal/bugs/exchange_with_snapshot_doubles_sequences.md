# Each exchange of a table with its snapshot doubled its sequences

**Found by** a model-run test of tables.

**How it showed.** The 52nd cycle had a sequence above 2^53, and the 57th exchange was refused.

**Cause.** The version indexes of a snapshot are as high as the kept sequences, but its `base_index` was 0, so the offset added them again.

**Fix.** The offset follows from the least version index of the source's parts, which each new run stores. A snapshot issues all its versions above the greatest kept sequence.
A restore binds in batches, and its first batch may have low versions, so an exchange with a restored copy can still raise the indexes by their range.

**Test.** `TwoPhasePlanTest.ExchangesWithSnapshotsDoNotDoubleTheSequences`.
