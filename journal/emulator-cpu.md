# The emulator's CPU time

**Problem.** With TLS and the reference workload at 900 parts/s, the emulator took as much CPU time as the node: 525 us per part on a calm machine. The target was 250. Its profile had two large entries, the MD5 of each
body and page faults.

The runs had one node of 0.6.0 and one emulator thread, and measured 5 s each. The machine had 32 cores and a load of 18 to 22, so all times are high: the node took 820 to 1,000 us instead of 550.

| Emulator | us per part | Share of the node's time | Page faults per part |
|---|---|---|---|
| 0.6.0 | 559, 595, 815 | 0.66 to 0.98 | 13 |
| `--random-etags` | 336, 341; 729 under `perf` | 0.39 to 0.41; 0.73 | 13 |
| The same with huge pages on demand, rejected | 925 | 1.07 | 0.1 |
| **`--random-etags --preallocate 2GiB`** | 300, 309; 412 under `perf` | 0.34 to 0.35; 0.46 | 0 to 1.4 |

The target was not shown, since no calm machine was available. A share of 0.35 would be about 190 us there.

**Wrong guess.** Huge pages remove the faults, but not their cost. The store grows by 170 KB per part, and the time is in the kernel's first write to each page (`post_alloc_hook`, 37% of one profile). That write is slow
if the host has not yet backed the page, which explains why equal runs differ by a factor of two. `--preallocate` does not save this work, but does it before the measurement. Only the caller knows how much a run stores,
so it is an option.

**Rejected.** A cheap checksum as the ETag would keep equal ETags for equal bytes, but a collision would let a stale If-Match succeed. MD5 stays the default, so the tests still meet equal ETags, and the clients that verify them work.

What remains is TLS (25%), socket calls and wake-ups (28%), and copies (8%).
