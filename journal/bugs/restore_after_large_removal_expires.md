# The restore of the state before a large removal expired half done

**Found by** the model-run tester `core_history`.

**How it showed.** After one transaction had removed 10,000 parts, their restore bound 3,999 within a retention of 30 s.

**Cause.** Each resolve of a replaced version downloaded and parsed the whole segment of its removal.

**Fix.** The resolves that arrive during a read of a segment share the next one. The script's restore then took 24 s on a busy machine, so it stays slower than an undo.

**Rejected.** A cache of segments: it would need a memory budget, and would keep manifests after their erasure.

**Cost.** A resolve may wait for one further read of its segment.

**Test.** `TheCopiesOfRemovedPartsShareTheReadsOfTheirSegment`.
