# The collector deleted the blob of a restored segment

**Found by** the model-run tester `late_fixes`.

**Symptom.** An operator put a lost last segment back after a successor had sealed the log before it. Its part was readable, and then lost its blob.

**Cause.** A regression of [the record of a log's end](delayed_segment_replaces_seal.md), at which only the collector cut the log.

**Fix.** That record is removed.

**Tests.** The script of this name.
