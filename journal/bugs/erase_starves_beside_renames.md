# Renames and clones between leaders kept an erasure from finishing

**Found by** a model-run test of erasure beside renames, on 2027-01-09.

**How it showed.** `deed gc erase` failed at its deadline with "has not rewritten its objects". The first script showed it rarely: it had few parts,
and placement soon moves light tables to one leader.

**Cause.** A leader that received any object from before the request withdrew its report for the next cut. Full packs are not copied, so each rename or clone out of one did that again.
Frequent ones also kept the receiver from ever finding that object unused.

**Fix.** The receiver lists the object in a [partial report](erase_starves_beside_new_tables.md), and the erasure awaits only the objects of the first two such cuts.
Every other old object was full or unused in all logs. A leader also copies a full object that the erasure awaits, since further renames or clones would keep it listed.

**Rejected.** Copying a full pack when it loses a part was built first, and does not cover clones. Copying all full packs would rewrite all small files of the pool.

**Cost.** During a request, each leader reads `gc/state` and the root once more in each round.

**Test.** `ErasureTest.FinishesWhilePartsOfAnOldPackAreRenamed` and `FinishesWhileAPartOfAnOldPackIsCloned`.
