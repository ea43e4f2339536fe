# One read of a file with tiny extents took 1.5 GiB outside the budget

**Found by** a model-run test of the memory limits, whose script commit eba0ce9 added.

**How it showed.** Concatenations built a file of 524,288 extents of one byte. One request for 32 copies of it, 16 MiB in all, grew the node by 1.5 GiB.

**Cause.** A read planned the requests for all its extents at once, on the node's thread. The plan of an extent takes a few hundred bytes,
but only the bytes of the result were reserved.

**Fix.** A read is cut into slices of 65,536 extents besides the first of each range, which are planned and read in turn, on a worker thread. The plans of all reads
share 64 MiB. Reserving the whole plan from `buffer-limit` was rejected, since it would refuse valid reads, and streams reserve before they know their extents.

**Cost.** Each slice takes a round trip of its own. A read with fewer extents is unchanged.

**Test.** `ReadTest.ManyTinyExtentsAreReadInSlicesOfBoundedSize`. The reproduction is `tests/reproductions/read_of_joined_file_exhausts_memory.py`.
