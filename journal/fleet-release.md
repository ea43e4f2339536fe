# The fleet before the release of 0.5.0

## Questions that need several machines

1. **Does the collector keep up?** The standard fleet creates about 12,000 objects a second, and no run has lasted until the deletions matched that. One machine holds neither that rate nor a pool of 900 million blobs.
2. **Do the restarts hold** with one connection for each pair of peers, and with the shorter moves? Only 300 nodes have that mesh of connections.
3. **Can one table take 40,000 parts/s from 300 writers?** That needs about 36 cores.
4. **Do 1,000 nodes reach 200,000 parts/s?** The simulator shows nothing that grows with the square of the nodes, but it has no connections.
5. **Are the machines the bottleneck of the healthy p99?** If so, the same load on twice as many machines has a much lower one.

## Runs

Latencies are p50 / p99 in ms. No run had a violation, but a run with unresolved operations verified only some of its parts, or none. Its errors were not classified.

The first 60 machines ran `a938b7a6`. One node machine lost 4.9 cores to other tenants, and several store machines over 3.

| Run | Result |
|---|---|
| 900 million blobs, 400 s | 127 / 19,549, with 37,794 unresolved operations. [volume-targets.md](volume-targets.md#the-backlog) has its backlog. |
| Events | 114 / 572 while healthy. The killed leader blocked its tables for 20 s, which found [a bug](bugs/callers_of_draining_successor_all_take_over.md). The restart had 266 / 19,744. |
| One table, 300 writers, from 20,000 to 40,000 parts/s | 172 / 1,982, and then 182 / 1,267 at 39,700 parts/s |
| One leader, 26,000 parts/s offered | 14,400 parts/s commit. |

All other runs used `73afa047` on a second set of 140 machines. A probe of 12 s ranked them by stolen CPU time, and the runs used the best 120 or 128. The probe predicted little: the worst machine of every run lost about four cores.
The fleets X and Y had 60 machines each and ran at the same time, except that Y was idle during the last two runs of X. They may have taken CPU time from each other.

| Fleet, version | Healthy | Bare PUT | Last first commit after the kill | Restart | The 25 s after it | Unresolved at the end |
|---|---|---|---|---|---|---|
| X | 125 / 704 | 77 / 271 | 1.5 s | 186 / 7,596 | 184 / 4,759 | 0 |
| X, 0.4.0 | 191 / 18,600 | 100 / 921 | | | | 33,464 |
| X | 145 / 886 | 85 / 327 | 8.1 s | 308 / 42,481 | 1,386 / 31,833 | 129,279 |
| X, 0.4.0 | 173 / 28,818 | 96 / 1,018 | | | | 61,409 |
| X | 136 / 595 | 84 / 271 | 2.5 s | 324 / 42,906 | 2,002 / 33,125 | 185,150 |
| X, 0.4.0 | 226 / 38,842 | 112 / 1,625 | Already overloaded | 8,819 / 63,248 | 23,854 / 37,699 | 1,460,986 |
| X | 148 / 2,619 | 89 / 441 | 11.0 s | 224 / 24,092 | 299 / 25,574 | 56,683 |
| 120 machines, five nodes on each node machine | 104 / 308 | 71 / 222 | 1.5 s | 122 / 868 | 115 / 2,672 | 3,228 |

| Other runs | Result |
|---|---|
| Y: 900 million blobs, 330 s | 111 / 441, and 110 / 351 in the last 110 s. Nothing was unresolved. |
| Y: an empty pool, 20 s, and then a lost zone | 124 / 473. The p99 was 6 s for 6 s, and the last table committed after 8.5 s. |
| Y: one table, from 20,000 to 40,000 parts/s | 132 / 376, and then 266 / 10,761 at 38,700 parts/s. 0.4.0 had 188 / 1,242, and then 1,038 / 20,752 at 35,700. |
| 1,008 nodes on 84 machines, and 44 store machines | 201,000 parts/s at 119 / 638 for 15 s. Then about 3% of the calls stalled until the end, and 321,477 stayed unresolved. |

## Answers

1. **The collector keeps up.** The backlog grew to 1.37 million objects, and then fell to 1.27 million. The last three rounds deleted 12,400 to 18,400 objects a second, and 11,500 were created. A longer run does not fit in the emulators' memory.
2. **The restarts do not hold on these machines.** A restart needs half as much CPU time again, which the worst machines lack. Half as many peer connections did not change that. The runs of [the earlier set](fleet-after-packs.md) were
   far better, at 834 and 3,823 ms, but so was 0.4.0 there. `5868c0e5` did not run on this set, so a regression is not excluded.
3. **One table takes about 39,000 parts/s, but not at a p99 of 250 ms.**
4. **1,000 nodes reach the rate, but did not keep it.** One store machine lost five cores. Its logs became slow, other nodes sealed them or read them from the store, and those requests went to the same machine, which never recovered.
   The collector completed no round that deleted anything. The run on 120 machines ended in the same way. [The bug](bugs/saturated_store_machine_does_not_recover.md) is open.
5. **The guess was wrong.** With half the load, the median machine still lost a core, and the worst over four. Twice the machines gave 104 / 308, which is what the standard fleet has on calmer machines.
   The floor there is the store's own tail: a bare PUT has a p99 of 222 ms, and the nodes repeat only a tenth of their bytes, because scheduling delays look like a queue.
