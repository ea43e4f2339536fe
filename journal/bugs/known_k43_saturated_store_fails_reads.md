# A saturated store failed reads

**Found by** the model-run tester `stress`, on version 0.5.0.

**Symptom.** With CPU time for 1.35 times the unique bytes of the load, 770 to 990 reads failed in 40 s, and under half of the parts committed.

**Cause and fix.** Repeated segments and failing packs sustained the store's queue. It is [this bug](saturated_store_collapses.md). With its fix, three runs of the script failed no read, and committed 398 of 400 parts a second.

**Test.** The load scenarios `saturated_store` and `overloaded_store`, and `LinkMonitorTest.StoreHasAQueueOnlyIfNoReadIsFast`.
