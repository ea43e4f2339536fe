# A partition stalls writes and multiplies store requests (open)

**Found by** the model-run `recovery` test of 2027-01-08, on commit 6958471.

**How it showed.** While two halves of 30 nodes could not reach each other, the slowest publish took 4.5 s, and the store got 3.5 times
the requests and sent 173 times the bytes. Every call committed, and the fleet recovered after the partition.

**Cause.** Each side asks for every table that it writes (`LogRecovery::RequestReleases`), and gets it after as little as 125 ms
(`LogSession::ReleaseIfStillRequested`). Each move loads the table's state and the tail of the other side's log.

**Attempts.** None was built. By the code, longer turns would trade one target for the other, since a caller waits for the other side's
whole turn. Keeping a released replica would save bytes, but not the release, the binding and the reads of the tail. Only forwarding
operations through the store avoids the moves, and that is a new protocol.

**Test.** `tests/reproductions/partition_multiplies_store_requests.py`, which is expected to fail.
