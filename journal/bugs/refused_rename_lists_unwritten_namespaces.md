# A refused operation added its namespaces to the listing

**Found by** the model-run tester `tables`.

**How it showed.** After the rename of a misspelt table was refused, `GET /v1/namespaces` listed its source and its target for good. Any other refusal, an abort and a drop did the same.

**Cause.** The listing is that of the bindings, and a receipt or an id claim needs one.

**Fix.** A leader's reply states if its namespace was never written. Unless the operation writes it, the caller's node creates a marker under `unwritten/` before it answers. A listing reads the position of each marked namespace,
and omits it if that is 0. Otherwise a node that may write deletes the marker. So a marker never hides a written namespace.

| Option | Verdict |
|---|---|
| Read the position of every namespace | Rejected. That made [an earlier listing](listing_reads_deleted_namespaces.md) take 9 s. |
| A marker that the first commit writes | Rejected. A crash could hide a table from listings, and no existing pool has such markers. |

**Cost.** One more LIST for each page, beside the other two, and a read for each marked name. Such a refusal takes one more PUT.

**Missing markers.** The caller's node stores none if an earlier release has answered the operation, if it stays unresolved, or if that PUT fails for 2 s. So a leader also marks each unwritten namespace that it has led for 2 s, in its periodic
search for idle shards. That costs one PUT for each such namespace and leader.

**What remains.** Until then, the namespace is listed, and so are those [beyond the limits of a page](listing_reads_every_unwritten_namespace.md) (`listing_has_unwritten_namespaces_beyond_limit`). A marker cannot replace the position read, because
a delayed PUT may store it after the first commit. A view of an absent namespace creates it, as before.

**Failed attempt.** A page read the position of every marked namespace, 512 at a time, and failed instead of listing one without an answer. That script then passed. But beside the 12,000 namespaces of `listing_reads_every_unwritten_namespace`,
three listings in a row got 503 after 30 s each. Backups and DuckDB need that listing, so any writer could have stopped them with refused operations. An extra name has no parts, and hides none.

Without the position read, a listing would need a second marker that precedes the first commit on every write path. That was not built, and would not cover the namespaces of existing pools.

**Tests.** `NamespaceListingTest.OmitsTheNamespacesThatHaveOnlyReceipts`, `ALeaderMarksAnUnwrittenNamespaceThatLacksItsMarker` and `ACommitLeavesNoMarkerInTheNamespacesThatItCreates`.

**A changed check.** A fault run on SeaweedFS failed because such a marker, of a refused snapshot's target, remained in the emptied pool. It is as permanent as its binding, so the fault runs now accept it beside an existing binding, like the marker under `created/`.
