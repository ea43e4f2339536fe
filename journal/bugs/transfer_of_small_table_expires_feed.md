# The rename or exchange of a small table expired the feeds of both namespaces

**Found by** the model-run tester `histories`.

**How it showed.** After the exchange of tables with 24 parts and 1 part, every subscriber of either got 410. The first table had once been large, and still had a catalog run.

**Cause.** The record of a transfer passes runs by reference (S152), so the feed omitted its entry, whatever their size.

**Fix.** The feed lists the positions before and after such a record, as it does for a deferred drop. It omits the entry only above 8 MiB in one shard.

**Cost.** Each stream of the shard lists up to 8 MiB before it continues or expires. `deed log` still omits these parts.

**Test.** `TransferTest.TheFeedListsTheStoredPartsOfAnExchange`. `TheFeedListsASmallRenameAndExpiresAtALargeOne` now lowers the limit of an entry, since its table of 1,000 parts is small.
