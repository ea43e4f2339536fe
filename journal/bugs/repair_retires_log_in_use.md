# A plain repair retired a log with acknowledged parts

**Found by** the model-run `repair` test, on 0.3.0.

**Symptom.** A paused leader with a corrupt checkpoint resumed during the repair, and started to lead another table. All parts of
that table were gone afterwards. The repair exited with 0, and fsck found nothing.

**Cause.** The repair chose the namespaces to move from a scan that preceded its seal. A loader takes a term in a retired log for
empty.

**Fix.** The repair plans, seals the logs that the plan needs, and plans again until no seal was new (S73). Before a retirement it
reads the binding of each term in the log.

**Rejected.** Sealing before the first plan would end a paused leader that still holds the only copy of what is lost. Requiring
stopped nodes cannot be enforced, since any command can open a log.

**Cost.** The namespaces of an unsealed log are salvaged twice, as before, and all salvaged states are in memory together.

**Test.** `KeepsWhatAResumedLeaderOfADamagedLogAcknowledges` in `tests/repair/concurrency_test.cc`, which resumes the leader
before each write of the repair. The damage scenario now pauses repairs beside writers, restarts and other repairs.
