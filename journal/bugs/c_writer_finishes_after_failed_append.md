# The C interface finished a part after a failed append

**Found by** a model-run test of suspected losses.

**How it showed.** `deed_append` got a null buffer, and `deed_finish_part` succeeded without those bytes.

**Cause.** The check of the arguments returned before the writer could record the error.

**Fix.** `DeedPartWriter` keeps its first error, and every later call returns it.

**Test.** `CApiTest.AWriterRepeatsTheErrorOfANullBuffer`.
