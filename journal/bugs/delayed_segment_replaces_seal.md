# A delayed segment replaces a seal on a store that drops conditions

**Open.** **Found by** the model-run fixer `store_losses`.

**Symptom.** A killed leader's segment, which removes a part, arrives without its condition after the successor has taken over. Nobody has acknowledged it, and the successor keeps the part. The collector seals the log again behind that segment,
counts the removal, and deletes the blob of the live part. Until the second seal, a load of the old term is `corrupt`.

**Cause.** The seal is the only lasting record of a log's end, and its key is one that the writer writes too. The [fence object](unsafe_store_reopens_sealed_log.md) precedes the walk, so it cannot state the end.

**Failed attempt** (53492a16, removed again). The sealer stored the end under a second key, and later sealers cut the log there. The model-run tester `late_fixes` found two losses in that.
If an operator [restores a lost last segment](restored_segment_beyond_recorded_end_loses_blob.md), the collector cut it off, and deleted its blob, on a safe store. And a takeover that had already applied
[the delayed segment](takeover_keeps_segment_beyond_recorded_end.md) kept it, while the collector did not. A sealer cannot tell a delayed segment from a restored one, and each table may have another end.

**Test.** The script is expected to fail.
