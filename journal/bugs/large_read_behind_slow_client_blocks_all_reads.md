# A large read behind a slow client blocked all other reads

**Found by** the model-run tester `stress`.

**How it showed.** While a client downloaded 20 MB slowly, a read of 200 MB made every read above 288 KiB time out, with 19 of 448 MiB in use.

**Cause.** `MemoryBudget` admitted a reservation above the limit of its class only into an empty class, and nobody could pass it in the queue.

**Fix.** The classes of reads, manifests and messages queue a reservation above a quarter of their limit separately. It is admitted if it fits, or if the class has no other large one and the overdraft permits it. Beside a large one, the ordinary ones keep a quarter of the class.

**Cost.** Without a limit on the overdraft, a class can hold one large reservation besides its limit. With a limit, a request close to the maximum needs a moment at which its class is nearly empty, and smaller ones no longer stop for it.

**Test.** `MemoryBudgetTest.LargeAndOrdinaryReservationsDoNotWaitForEachOther`, and `tests/reproductions/large_read_behind_slow_client_blocks_all_reads.py`.
