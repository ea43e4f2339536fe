# Batch resolves of wide parts exceeded the memory budget

**Found by** the model-run `clients` test of 2027-01-08, on commit 6958471.

**How it showed.** 300 calls grew a node by up to 2.2 GiB.

**Cause.** A call reserved 6 KiB for a part of any size.

**Fix.** The reservation grows with the stored manifests before they are decoded. If that would wait, the call frees its parts,
waits for the expected total, and starts again.

**Cost.** Under memory pressure, a call resolves its names twice.

**Test.** `ReplyMemoryTest.ResolvesWaitForTheMemoryOfWideParts`. The reproduction is
`tests/reproductions/batch_resolves_exhaust_memory.py`.
