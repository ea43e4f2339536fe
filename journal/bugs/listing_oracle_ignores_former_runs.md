# The listing oracle did not know that former runs expire

**Found by** the seeds 910031449 and 910045126 of `deed-sim` on 5868c0e5: "S15: a revision of a/b expired before the end of its retention period".

**How it showed.** In the first seed, the table was split or joined eight times in 49 s, and no part of it was ever removed. The retention period was 12 ms. At 55 s, the next page of an earlier listing was `expired`.

**Cause.** The product was right. A revision from before a split is listed from the shard's former runs, which are released after the retention period (S117). The oracle accepted an expiry
only after a record had removed or moved one of the parts. All parts of this table were in runs, so they had changed shards without such a record. Nearly every other seed also removes a part.

**Fix.** The oracle records when parts leave a shard in a run. It accepts an expiry if that happened after the listing began, and at least the retention period ago.
This changes no draw, and both seeds pass on 5868c0e5 with it.

**Test.** `CatalogRunTest.RevisionBeforeASplitExpiresWithTheFormerRunsAlthoughNoPartIsRemoved` shows both sides of the period.
