# A process of 0.3.0 that starts after an abort outside the home commits its id

**Found by** a model-run review of [the fix for running nodes](older_node_commits_aborted_rename.md).

**How it shows.** While no process of 0.3.0 has an open log, an abort in `table` answers `refused`. One then starts, or resumes after its log was sealed, and commits a rename with that id
from `table` to `detached`. The checks for older versions also skip an id whose timestamp is over an hour after the first collector round without their logs, and every id of a pool
that 0.4 created, until a round sees such a log.

**Why no complete fix exists in format 3.** Version 0.3.0 opens every pool of that format, at any time. It executes an id unless the operation's home has a receipt for it. The abort does not
know that home, which can be any lesser name, also one without a binding, so it cannot log a receipt there. The process can take over `table`, so no check by a leader of 0.4 applies.
Hence only two designs exclude the case: no abort ever answers `refused`, which breaks OUT3, or a new format locks 0.3.0 out, which ends rolling upgrades and rollbacks.

An abort in the home, which the manual of 0.3.0 requires, holds for both versions.

**Fix.** Format 4 fences every process of 0.3.0, and its tests replace the script of this bug.
