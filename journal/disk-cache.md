# The disk cache

## Problem

A repeated scan of data that exceeded the memory cache had 6% hits, and a restart lost all blocks. [The block cache](block-cache.md) had rejected a disk, since
its files need their own erasure. [disk-cache.md](../docs/disk-cache.md) has the behavior and the rules.

## Design

CacheLib's Navy and foyer append entries to large regions, keep a hash index in memory, reclaim whole regions, and copy the entries that deserve it. That is
from a model's memory of their designs: a search found only the beginnings of foyer's sources. The regions and the index are the same here.

| Question | Choice | Rejected without being built |
|---|---|---|
| Layout | About 64 files with a table of their records. A start reads only the tables, also after a crash. | A file for each block costs an inode and two calls for 1 KiB. An index that is written at shutdown is lost by a crash. |
| Integrity | Each record has its whole key and the block's stored checksum, so nothing is synced. | A checksum of the table protects only hints. |
| Eviction | S3-FIFO over files, by the bytes read of each. The entries of evicted files stay in the index, so a reused block in a cold file returns to the main queue after one GET. | Copying hot blocks doubles their writes, and would extend their age past the erasure period. Plain FIFO lets one scan flush the cache. |
| Erasure | The name of a file has a hash of the pool's id and its count of erasures. The same comparison removes the files of another pool or layout. | Removing single blocks needs the hashes of the erased parts. A directory for each pool keeps the bytes of a deleted pool for ever. |
| Two processes | The second waits for the lock, and works without the cache. | A shared index needs shared memory and its recovery. |
| I/O | Buffered calls on up to 16 threads that only the cache uses. | `O_DIRECT` needs aligned records and a write buffer that reads must search. The common workers would let a stalled disk stop the hashing of uploads. |

The cache polls `gc/state` itself, since a read-only node has no other poll. A count of erasures can repeat after the pool is restored from a copy, so the
manual asks for the directory's deletion then. A random id for each erasure would close that gap.

## Measurements

`deed-library-bench disk` with 1.5 GiB, a memory cache of 96 MiB and four reading threads. It evicts the files from the page cache before each scan, in place of data
that exceeds the memory, and compares every byte. The disk is virtual, has a read-ahead of 8 MiB, and may be cached by its host. Each row is one run at a load average of 42 to 72 on 32 cores, in GB/s.

| Build | First scan | Repeated | Its GETs | After a restart | Plain reads: direct; buffered |
|---|---|---|---|---|---|
| A full queue drops blocks | 1.11 | 1.99 | 1,189 of 1,536 | 1.73 | 1.51; 3.31 |
| **Large reads wait for the queue** | 0.40, 0.29, 0.38 | 1.66, 2.09, 2.65 | 0 | 1.81, 2.33, 2.08 | 1.85, 2.33, 1.71; 4.52, 4.00, 4.43 |
| The same with `POSIX_FADV_RANDOM` | 0.29 | 1.81 | 0 | 1.88 | 2.07; 4.49 |
| With `POSIX_FADV_SEQUENTIAL` | 0.44 | 2.37 | 0 | 2.37 | 1.79; 4.92 |
| With 48 threads | 0.40 | 2.88 | 0 | 2.44 | 2.69; 5.37 |

The first design never delayed a read, and the wrong guess was that one writer keeps up with the store. It dropped 77% of the first scan, and the fourth still needed 484 GETs.
Waiting makes the first scan about three times as slow here, and the second needs no GET. The writer is one job at a time, and a profile has nearly all its time inside `pwritev`.
`dd` once wrote zeros to the page cache at 4.6 GB/s, and that difference is not explained. Parallel writes to several files are the next step.

The target of 80% of the disk's rate is met against direct reads of 1 MiB on 16 threads, with 90% to 155%. It is missed against buffered reads of whole files, with 37% to 60%.
Neither advice nor more threads changed that by more than the noise. From the page cache the same scan reaches 5 to 8 GB/s, so the larger requests of the read-ahead are the likely cause.

The first version did not cache the inline parts of real nodes, which bypass `UploadSession`. Only the test of real processes showed that.

## Checks

The simulator's scenario caught the seven mutants of S186 to S189 at seeds 1 to 18. For that run they were switches in one build, and `./run mutants` was not used.
Its disk runs each job atomically, so only the model covers a timeout between a job's I/O and its claim. `IoThreadsUnderFaultsTest` runs the cache under TSan.
