# An erasure did not finish beside parts that kept being renamed

**Found by** the model-run tester `leads`.

**How it showed.** Four parts were renamed between two leaders without a pause, and writes of packs took about 7 s. The erasure failed at its limit of 40 s.

**Cause.** A leader copied a part into a pack, and the part had left before its relocation. Each arrival lowered the shard's erased epoch again (S123).

**Fix.** During a request, a leader copies each part that arrives with an earlier erased epoch at once, and locks its name until the relocation is logged (`ArrivalRelocator`).

**Cost.** During an erasure, a write to a name that has just received an old small part by a rename or a clone waits for one read and one write of a pack, for at most 15 s.

**Limits.** A copy that takes longer than 15 s can still miss its part. A whole table that keeps being split, joined or renamed still delays an erasure.

**The script was corrected.** Its fault also slowed each DELETE of a pack to about 7 s, against timeouts of 2.5 and 10 s. Its control never deletes a pack. With that fault, both requests were executed after 18 s
in one run, and the whole erasure took 270 s in another. The fault now applies to PUT and GET. Release 0.5.0 still fails with it, and the fix took 13 to 28 s.

**Test.** `ErasureTest.FinishesWhileAPartIsRenamedFasterThanItIsCopied`.
