# A repair did not list the other namespace of an older transaction

**Found by** the model that wrote the first fix, as the limit of [known_01_half_undone_rename.md](known_01_half_undone_rename.md).

**How it showed.** One side of a rename across namespaces was lost, after the collector had deleted the segments of the other side. The repair
listed only the damaged namespace. If one leader had both, a lost delta of a checkpoint had the same effect.

**Cause.** Only segments and pending intents connected the two namespaces.

**Fix.** Each shard keeps a *link* for each shard of another namespace with which it has shared a transaction: their count, and the time and the
id of the newest. Each such change states its number. After a loss, a skipped number in the damaged shard, or a partner whose link is ahead, shows a
lost transaction. Equal links show that none is lost. A discard then aligns the links, so a later repair does not list that loss again.

**Rejected.**

| Option | Why not |
|---|---|
| Listing every namespace, or every earlier partner | Most of those losses would be false. |
| Counts that deltas add up | A loader may apply a change both from a segment and from a delta. |
| An internal part for each link | Version 0.3.0 takes an unknown internal part for corruption. |

**Limits.** A link has no names, so such a loss lists only the namespace. Transactions of 0.3.0 have no links, and a leader of 0.3.0 drops those of its
shards. Where the links cannot show that nothing is lost, the partner is listed: after the loss of the section that holds the links or of a part of a delta,
after a leader of 0.3.0, and beyond 64 partners of a transaction or 1,024 of a shard.

**Cost.** About 45 bytes in each such change, and in each snapshot for each partner.

**Test.** `ListsTheNamespaceWhoseRecordsAreCollected` and the three tests after it in `tests/repair/lost_records_test.cc`.
