# A restore or an import repeated sequences

**Found by** the model-run work on earlier bugs, such as [this one](restore_beside_parts_repeats_sequences.md), whose fixes left these three cases. They have no script.

| How it showed | Cause | Fix (S151) |
|---|---|---|
| A part that was written during a copy got the sequence of a later batch. | Each batch raised the target's index only above its own sequences. | Each transaction raises it above all sequences of the copy. A restore takes that bound from its revision, and an import from a first pass over the export's indexes. |
| Each exchange with a restored copy raised the sequences by their range. | The first batch had low versions, and a transfer adds the range of the versions. | The same, since all versions are now above that bound. |
| A restore with `restart` gave a part the sequence of another. | Nothing compared them. | It compares the state with the target first. If one sequence would repeat, it adds one offset to all, which its record stores. |

A new sequence for only the colliding parts was rejected, because it would reorder the restored parts. An offset for every restart was rejected, because the old parts of a table would become its newest.

**Cost, by reasoning.** A restart lists its whole target once, and the state too unless the target is empty. It keeps 16 bytes for each part of the target meanwhile. An import reads the indexes of an export twice.

**What remains.** A part that is written [before the first transaction of a copy](write_before_restore_repeats_sequence.md) can still repeat a sequence. [Imports](import_beside_parts_repeats_sequences.md) now add an offset too.

**Tests.** `RestoredSequenceTest` and `test_part_written_between_two_shares_of_an_import_follows_all`.
