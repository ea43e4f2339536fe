# A restore of the state before an operation lacks parts that were committed before it

**Found by** the model-run tester review, from a lead of the tester tables.

**How it showed.** The restored state lacked 236 of the 237 parts that a listing had before the operation.

**Cause.** The executor kept `prior_index` from a try that had to wait for a block. After a split, the two phases stored that position in the receipt.

**Fix.** A try that appends nothing clears it.

**Test.** `PriorIndexTest`.
