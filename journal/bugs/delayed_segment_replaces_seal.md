# A delayed segment replaced a seal on a store that drops conditions

**Found by** the model-run fixer `store_losses`.

**Symptom.** A killed leader's segment, which removed a part, arrived without its condition after the successor had taken over. Nobody had acknowledged it, and the successor kept the part. The collector sealed the log again behind that segment,
counted the removal, and deleted the blob of the live part.

**Cause.** The seal was the only lasting record of a log's end, and its key is one that the writer writes too. The [fence object](unsafe_store_reopens_sealed_log.md) precedes the walk, so it cannot state the end.

**Fix.** A node that has sealed the log of another process stores the end in `fences/<log>.end` (S131). Each later sealer reads that record beside its fence, and the collector always is one. It ends the log there, unless the later segments are
known to be acknowledged. Nothing is overwritten, so a wrong record destroys no segment by itself.

**Failed attempt.** The sealer first waited for that write. `PeersCommitWithinTwoSecondsOfAPause` then took up to 2.17 s in 2 of its 20 seeds. The write now runs beside the takeover.

**Cost.** One PUT and one GET for each such seal, and one more object that is never deleted.

**Limits.** The record is missing if its sealer exits within that write, or if the writer has sealed its own log. A load that seals nothing still sees the segment. It is `corrupt` until the successor has a checkpoint.

**Tests.** The script, and `LogTest.SecondSealerEndsTheLogBeforeASegmentThatHasReplacedTheSeal`.
