# A small node could not read a part that a clone had extended

**How it showed.** With a `memory-limit` of 256 MiB, a clone added 50,000 files to a part of 50,000, and its reads got `too_large`. So did the batch resolve of the first part.

**Cause.** Only the encoder of an upload [checked the memory of a resolve](small_node_accepts_part_that_it_cannot_read.md). A batch resolve reserved eight times the manifest, plus a
margin of a quarter, which exceeded the estimate by which the part had been accepted.

**Fix.** The planner applies the encoder's check to each part whose files it joins, and refuses it with `invalid_manifest`. A batch resolve reserves the lower of the two estimates, and its
margin ends at the largest possible reservation.

**Limit.** The check uses the limit of the leader, so a node with a lower one can still get `too_large`.

**Test.** `tests/reproductions/small_node_cannot_read_extended_clone.py`.
