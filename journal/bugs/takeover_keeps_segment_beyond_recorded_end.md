# A takeover and the collector disagreed on the end of a log

**Found by** the model-run tester `late_fixes`.

**Symptom.** A delayed segment replaced a seal. The takeover of a second table reported its publish as committed, and the collector deleted its blob.

**Cause.** A regression of [the record of a log's end](delayed_segment_replaces_seal.md), at which only the collector cut the log.

**Fix.** That record is removed.

**Tests.** The script of this name.
