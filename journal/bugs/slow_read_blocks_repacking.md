# An object whose read took over 30 s was never repacked

**Found by** a model-run review of fixed timeouts, and shown only in the simulator.

**Symptom.** With 900 KB of surviving files on a link of 20 KB/s, every pass discarded its read. The removed bytes of that object stayed in the store.

**Cause.** All reads of a batch of up to 16 MiB shared a deadline of 30 s. The unloading of a table uses the same copier.

**Fix.** The reads end after 30 s without progress.

**Cost.** A slow batch delays the later ones for as long as its reads take.

**Test.** `RepackTest.ReadsAnObjectForAsLongAsItMakesProgress`.
