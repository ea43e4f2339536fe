# Two quick exchanges kept parts from expiring

**Found by** the model-run tester `leads`, on version 0.5.0.

**How it showed.** A table was exchanged while its leader scanned a run for due parts, and exchanged back at once. 1,000 markers then never ended.

**Cause.** The expirer found no part for the scanned entries, and forgot them. The run returned before the next pass had noticed its absence.

**Fix.** The expirer drops the entries of absent runs in the same step in which it looks up and forgets entries.

**Test.** `StoredTtlTest.PartsExpireAfterAnExchangeAndItsUndoDuringTheirScan`.
