# Aligned operation ids

## Problem

A plain UUID says nothing about its operation. So its [reuse in an unrelated namespace](bugs/operation_id_reused_in_unrelated_namespace.md) commits, an abort there answers `refused`,
and an abort that precedes its operation cannot know the home. In a split table, such an id also costs a [claim](bugs/known_9_reused_id_commits_twice.md) in a second shard.

## Decision

An *aligned* id has 16 bits of a hash of its home, which nodes check, and 16 bits of a hash of its shard key, which they do not check. The second hash only makes the claim
unnecessary. A client that passes another key gets the same answers, so a namespace may later select its shards by a prefix of the name.

| Choice | Options | Reason |
|---|---|---|
| The marker | A bit pattern in version 7, as format 2 had for derived ids; version 8; a reserved version | One plain UUID in 4,096 has any pattern of 12 bits, and derived ids use all values of version 8. No release has parsed version 10. |
| The 58 bits that the home and the random part share | 12 + 46, 16 + 42, 24 + 34 | Ids collide only within one millisecond, home and shard key. At 8,000 operations a second on one key, that is computed to happen once in 70 years, 4 years and 6 days, and it gives a 422. A wrong home passes once in 4,096, 65,536 and 17 million pairs, and is then treated as for a plain id. |
| The hash of the home | SHA-256 with the random bits, so that no pair of namespaces always collides; the hash of names | A client needs only one function, and the average is the same. |
| The home shard | The id selects it; the first name selects it | With the first, a client that does not know a table's shard key would need two phases for each publish. |

The library of 0.4.0 did not check the 16 bytes of a caller's id, although its header required version 7 or 8. So a node looks for a receipt before it rejects an id. That is a read,
and only on the path of an error.

An aligned id keeps its claims in the other namespaces of a transaction, because the manual allows a wait or an abort in any of them.

## Receipts without claims

The plan was to delete all code for version 0.3.0. Only the check of its open logs and the flag of the members could go. Its *stored* commits have no claims either, so the
search of the lesser namespaces stays, for plain ids below the timestamp in `gc/state`. Answering `unresolved` for all those ids would need no search, but would also fail the aborts
in the home for an hour after an upgrade. As in 0.4.0, the search misses an id of 0.3.0 above that timestamp: one from a clock that was over an hour ahead, or from a
rollback that no collector round of 0.4.0 saw. The manuals of both versions require the home for such ids.
