# Segments, checkpoints and receipts

These are the choices of encoding that were not obvious. None of them was measured against its
alternative; the reasons are structural.

## Metadata at the end of an object

The first sketch had records first and file bytes after them. A record holds the offsets of its files,
and those would then depend on the size of all records in the batch, which is unknown until the batch
closes. With the payload first, an offset is final when the record is appended, so the in-memory state
and the stored record are the same message. A suffix-ranged GET reads the trailer and, nearly always,
all the records. The same 36-byte trailer serves every object, so one read-back routine proves them all.

## One speculative state

S8 says that a checkpoint is the fold of proven slots, which suggests keeping a proven state beside the
speculative one. That doubles the memory or needs an undo log. Instead, the leader captures the
speculative state when it closes a batch, and names the checkpoint in its head only after those slots
are proven. Reads do the same: they take their answer on arrival, and return it after the proof.

## The collector's summary is in the checkpoint

The alternative has the collector wait for a segment with `min_epoch >= r` and fold segments. At about 0.25
segments per part, reading each once already breaks the budget of 0.1 collector requests per part. The
writer has all of them in memory, so each checkpoint carries the summed reference changes since the
previous one, and the head carries `min_epoch`. The cut is the checkpoint. An idle log answers a round
with one head overwrite and creates no garbage. Checkpoints count themselves as referenced objects, so
no separate mechanism deletes them.

## Large records continue in the next slot

The alternative stages a large drop or snapshot over several records under a hold. That needs staged state
in snapshots, a hold, and a lock against other writes. Here a record simply continues in the following
slots and takes effect with the last. It is appended without suspension, so no checkpoint, and hence no
cut, falls inside it, and it needs no hold. The cost is that other namespaces of that leader wait behind
it. The models treat an append as atomic, which this preserves.

## Only head reads prove leadership

S15 allowed a later segment as a read proof too. A head read (25 ms) is faster than a segment write
(60 ms), and any later head read also covers a slow one, so the second kind of proof was left out.

## Holds are logged lazily

A node controls its own `min_epoch`. So it keeps holds in memory and logs them only just before it
raises `min_epoch` past their pins. An upload that ends within its epoch logs no hold.

## Receipts in compressed runs

A table that takes 5,000 operations a second has 4.5 million receipts within the horizon, and nearly
none is looked up again. All but the newest 1,024 are kept in immutable runs of 512: sorted ids, and one
zstd frame for the rest. A new id is greater than every run's, so the usual lookup touches no run. A
snapshot shares the runs, and a takeover loads them without decoding.

## Replaced versions

Keeping replaced manifests in memory for 8 minutes would take over a gigabyte for that table (4,000
parts/s at about 700 bytes). The record that removes a part contains its manifest anyway, as it must
state the removed references, and its segment outlives the retention period. So the leader keeps only
the version index and the slot.
