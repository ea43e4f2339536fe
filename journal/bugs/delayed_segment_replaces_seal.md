# A delayed segment replaces a seal on a store that drops conditions

**Open.** **Found by** the model-run fixer `store_losses`.

**Symptom.** A killed leader's segment, which removes a part, arrives without its condition after the successor has taken over. Nobody has acknowledged it, and the successor keeps the part. The collector seals the log again behind that segment,
counts the removal, and deletes the blob of the live part. Until the second seal, a load of the old term is `corrupt`.

**Cause.** The seal is the only lasting record of a log's end, and its key is one that the writer writes too. The [fence object](unsafe_store_reopens_sealed_log.md) precedes the walk, so it cannot state the end.

**Test.** The script is expected to fail.
