# The snapshot of a table with one name in two shards aborted the node

**Found by** a model-run test of the catalog.

**How it showed.** After [exchange_after_purge_brings_back_dropped_parts](exchange_after_purge_brings_back_dropped_parts.md), a name was published again, and a snapshot violated an invariant in `AddViews`.

**Cause and fix.** The state no longer arises. Since a pool of 0.5.0 may have it, `AddViews` now fails the try with a message that names `deed fsck`.

**Test.** `PendingDropTest.AMisplacedPartIsReportedAndAJoinOmitsIt`.
