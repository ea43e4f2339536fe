# A write just before the first transaction of a copy can repeat a sequence

**Open. Found by** the model-run work on [copies_repeat_sequences](copies_repeat_sequences.md).

**How it shows.** A part is inserted into an empty target while a restore copies the bytes of its first part. Both get the sequence 1. An import has the same gap, also beside a concurrent import of another export.

**Cause.** A copy checks its target first, but only its first transaction that binds a name raises the target's index above its sequences.

Two designs were considered, and neither was implemented.

| Option | Obstacle |
|---|---|
| Refuse the first transaction if the target has changed since the check | A steady writer starves the copy, unless it then adds an offset. That would change the sequences of most restores beside a writer. |
| Raise the index in a transaction of its own, and check afterwards | It needs a change without parts in all shards, and a refused restore would then change its target. This is the more promising one. |

**Test.** The script is an expected failure.
