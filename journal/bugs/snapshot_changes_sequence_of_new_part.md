# A snapshot gave a wrong sequence to a part of its own transaction

**Found by** a model-run test of recorded histories.

**How it showed.** With two phases, a part had sequence 8 in the source and 2 in the snapshot, as the oldest part had.

**Cause.** The snapshot copied a provisional version index as the sequence.

**Fix.** The coordinator has locked all names of such a source, so it chooses the sequences of the new parts above all shards' positions, and stores them (`stated_sequences.cc`).

**Test.** `TwoPhasePlanTest.SnapshotsKeepTheSequencesOfThePartsOfTheirTransaction`.
