# A duplicate was uploaded again around the start of a round

**Found by** a model-run test of this release, with the script of this name. Reading the code found the second and the third case.

**How it showed.** For up to 5 s of each round, a duplicate of a large part stored a second copy of its blobs.

**Cause.** There were three.

1. Pin *e* admits only index *e* - 1, which `gc/state` stops naming when round *e* + 1 is announced. The lookup read that announcement, and
   reported a miss.
2. A node that has seen round *e* + 1 writes blobs of that generation, which a node with pin *e* did not look for.
3. A blob whose upload outlasted a cut was only held in that index. The lookup ignored it, and it was too old for its trailer to count.

**Fix.** The lookup also reads the trailer of generation *e* + 1. If that exists, or `gc/state` shows a later round, the node takes that epoch and
repeats the lookup. A blob that the index only holds is accepted if its trailer exists. An object with an entry is no candidate (S24), which
is what `model/collector.pml` already assumed.

**Rejected.** Reading `gc/state` for each blob would make one key as busy as all uploads.

**Cost.** A new blob takes three concurrent GETs instead of two. A miss during which the epoch rises is repeated.

**Test.** `tests/gc/deduplication_test.cc`, with one test for each case.
