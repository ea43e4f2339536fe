# A copy of a table lost the order of its parts

A sequence was only the index of a version. A snapshot binds its parts in name order, so an engine that replaces rows by block number got the wrong row from the copy.
Tests: `ASnapshotKeepsTheSequencesOfItsSource` and `APutOrACloneKeepsAStatedSequence`.

| Option | Result |
|---|---|
| Bind the parts in the order of their sequences | Keeps the order, but not the numbers, which an engine may have stored. A restore commits batches by name, so it could not do the same. |
| Keep the version's index | An index must be new in its namespace (S44), and the target may have used it. |
| A stored sequence, only in copies (chosen, S151) | An ordinary part has no further byte. Restores, backups and imports state it in their puts and clones. |

The indexes of a transaction across shards are provisional, and a child multiplies them by 256. Raising those would overflow after a few copies, so the intent states the greatest sequence instead.

The same change refuses the snapshot of a deleted namespace, which had committed as an empty table (`ASnapshotOfADeletedNamespaceIsRefused`).
