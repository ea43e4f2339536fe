# fsck

## Problem

The index holds the sum of all reference changes below the committed cut. The cut has one position per log
and is no consistent snapshot: it can include the removal of a part and not its addition. A trace sees each
namespace at a later instant, a different one for each. Comparing the two with a tolerance would hide
exactly the error that matters, a count that is one too low.

## Design

fsck suspends the collector, loads each namespace from its binding, and notes its term and position. It then
reads each log from the cut on, and undoes the changes that the loaded states include. What remains is the
sum below the cut, without any use of the checkpoints' reference summaries. Open holds, retained checkpoints
and the slots of sealed logs are added from the cut's own checkpoints, so an error in the list of open
holds is not detected.

- Namespaces come from LIST and from every checkpoint since the cut. The newest checkpoints alone are not
  enough: a namespace can move from a log that is read later to one that was read earlier.
- A problem counts only if `gc/state` still names the same index afterwards. Otherwise the check repeats.
- A rebuild traces at the present checkpoints, so it needs neither the old root nor a lost checkpoint that
  only the collector had left to fold.
- Existence comes from LIST, at 1,000 objects per request, and a GET for each object that LIST omits.
- Data is verified after the suspension has ended, since that can take hours. An object that is missing then
  is a loss only if a newer load of the namespace still references it (S18).
- Counts are kept for a range of object ids that shrinks when it holds too many. Each further range costs
  another trace. Spilling sorted runs would avoid that, but a node has no disk.

Rejected without being built: loading the states of the cut's checkpoints and folding forward. It reads fewer
segments, but checks a past state, so the existence check would need a second trace.

## Large pools

The suspension and the ranges above were replaced. Each range listed the whole pool and read every segment since the
suspension, so 900 million blobs extrapolated to 35 to 50 days without any reclamation.

- **External sort.** References and listed keys are sorted in chunks, spilled as runs under `gc/`, and joined with the index,
  the markers and the candidates by the merger that rounds use. With 20,000 blobs and memory for a twentieth of them, a check
  sends 42 LISTs and 690 GETs, against 34 and 624 with enough memory.
- **A pin instead of a suspension.** fsck needs one index and the logs from its cut on. It does not need the garbage. The
  listing precedes the trace, because a blob that is traced and then deleted would otherwise cost a GET: 144 million in an
  hour at 40,000 removals a second. An unreadable object counts only if a later load still references it.
- **Parallel listing.** A listing splits by the next hexadecimal digit after 8 pages, twice at most.
- **A rebuild keeps garbage,** because the same join shows each listed object without references. The 30,000 blobs of a
  dropped table are deleted 2 rounds after a rebuild, as without one.

The parts were not measured separately. [volume-figures.md](volume-figures.md#real-objects) has the figures. At 10 million blobs, the
emulator's model thread was saturated during the listing, at about 290,000 keys a second. That phase takes over half of a pass.
The busiest thread of fsck used 17 s, with no function above 14% of it, so nothing was tuned.

More concurrent listings would gain nothing. We scaled the latency of LIST instead, which changes the number of pages per second
that 256 listings can fetch. With 5 million blobs, and with fsck, the servers and the emulator on 6 loaded cores, one run each:

| Latency of LIST | The listing ends after | The check takes | CPU of fsck |
|---|---|---|---|
| 0.01x | 28.5 s | 38.6 s | 23 s |
| 1x | 27.8 s | 37.5 s | 24 s |
| 8x | 30.6 s | 43.7 s | 26 s |

So the listing is limited by CPU, which fsck shares with the emulator here. These runs extrapolate to 1.9 to 2.2 hours for 900 million
blobs. The manual keeps the 2.5 hours from 10 million blobs, because a pool of 5 million spills nothing during its listing. Tracing
during the listing was rejected by reasoning: it brings back the GET for each blob that is deleted in between. Nothing was changed.

A linear digest of the counts per key range was rejected by reasoning. It needs no spill, but a rebuild and the existence check
need the sort anyway.

## Resuming

A checkpoint pauses the steps, spills what is in memory, and stores the list of runs with the completed listings, namespaces and logs.
The pin names it, so the pin's lease is all that must survive. A checkpoint holds no problem that the trace has reported. So none
follows the first such problem, and a resumed run finds it again.

## A rebuild while rounds commit

A rebuild suspended the collector for a pass, and then checked its result in a second one.

| Design | Result |
|---|---|
| Suspend and replace | 132 s for 10 million blobs, without a round during the first half. Kept for a damaged index, which must not delete anyway. |
| Build a new index at the pinned cut, and fold the later checkpoints again | Not built. It has positive entries of deleted blobs, which deduplication trusts. Refolding 2 hours at 40,000 changes a second also condemns nothing for about half an hour. |
| **Write the difference between the trace and the pinned index** | One pass, and no suspension. Counts add, so the difference holds for each later index. |

Appending the difference to the root as a tier was rejected: it would have to be split at the merge cursor, and could add an entry of
a candidate. As a change of the next round, it passes through the same rules as a removal. Applying it twice would lose data, which
S71 and `model/index_correction.pml` exclude.

## What failed

- A read reported corruption after six damaged replies in a row. With the simulator's corrupted replies,
  fsck could take that for a damaged index and stop the collector. Reads now need six identical replies, and
  the simulator no longer tolerates a corruption error from that fault.
- Clones were verified concurrently, so shared bytes were read once per clone. A span that is being read now
  makes the other parts wait.

## Measurements

A pool of 41 namespaces, 3,481 parts, 1,649 objects and 681 MiB, on `deed-emulator` with the S3 latency model.
One run each, on a 32-core machine with a load average near 100:

| Command | Time | CPU | Peak memory |
|---|---|---|---|
| `deed fsck` | 1.9 s | 0.1 s | 24 MiB |
| `deed fsck --verify-data` | 4.6 s | 1.4 s | 97 MiB |
| `deed fsck --rebuild-index` | 4.7 s | 0.4 s | 25 MiB |

With 2 million random ids, the counts take 105 bytes per segment and 153 per blob. No larger pool was
measured.

False alarms: none in 2,000 simulator seeds, about a fifth of which run fsck and rebuilds during their faults. None
in `tests/gc/fsck_test.cc`, with moving namespaces, 30% corrupted replies and half of the LIST pages
incomplete. None after 60 s of every fault on 32 real nodes, with 17 kills and a competing `deed gc run`.
