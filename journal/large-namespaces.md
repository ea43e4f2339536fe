# Dropping and taking over a large namespace

## Drop

The record of a drop repeated every manifest: 2.6 GB for 3 million parts, in front of all other records of the log.
The roofline is one segment PUT, since a drop has 20 bytes of information.

| Design | Result |
|---|---|
| The drop names a checkpoint, which the collector reads to release the references | Rejected on paper. It writes the least. But the collector must keep a cursor across rounds, fsck must undo half-released drops, and replaced versions and old revisions need a second read path. A prefix drop still needs the names. |
| Dropped parts stay in the one table, and readers skip them | Rejected on paper. A listing of the empty table would skip 3 million parts. |
| The drop is a rule in the state, the parts move to a second table, and small records purge them | Chosen. The collector sees ordinary removals at a bounded rate. Checkpoints store both tables as one, and the rule sorts the parts when they are loaded. |

The price is that the manifests are still written once, and that memory and space return at the rate of the purge.

## Takeover

A successor read all manifests before its first commit. Those of 3 million parts are 2.6 GB, which no number of connections
decodes in the second that is left after the detection. A publish needs only the receipts and one name.

| Design | Result |
|---|---|
| Load the names first and the manifests later | Rejected on paper. Inserting 3 million names still takes about a second, and every user of a part must handle a stub. |
| Find a name by the name range of each section | Rejected on paper. With random names, each delta covers every name. |
| A summary, an index of 32-bit fingerprints, and a load in the background | Chosen. The index has 6 bytes for each name. A new name needs no read in 99.9% of the cases, and an old one reads one section. |
| The successor's checkpoint references the objects of its predecessor | Rejected on paper. It saves the rewrite, which is not on the path of the first commit. It needs references between logs, and keeps the removed names of other namespaces beyond the erasure period. |
| The successor's checkpoints hold only deltas until it has all parts, and the binding keeps the predecessor | Chosen. The objects are shared by S11 alone, and no checkpoint waits for the load. |

A listing still waits for all parts, and the successor still writes one snapshot in the background.

## Measurements

`bench/operations/measure_volume.py large 3000000`, on real processes with the `s3` model. Each column is one run, with a
load average of 46, 87 and 105 on 32 cores. The parts are clones, so their sections compress unusually well, which
favors the complete load.

| | Before | S37 and S38 | And the two changes below |
|---|---|---|---|
| From the kill to the first commit | 4,599 ms | 2,251 ms | 1,386 ms |
| Then a resolve; then a listing | 22; 29 ms | 67; 3,036 ms | 93; 2,941 ms |
| Drop | 15,909 ms | 117 ms | 33 ms |
| p99 of another table at 100 parts/s, before and during | 182; 12,171 ms | 163; 166 ms | 160; 178 ms |
| Peak memory before and during the drop | 2,523; 3,154 MiB | 2,481; 2,545 MiB | 2,449; 2,535 MiB |

The second column missed the 2 s. A summary was due only once the deltas were stored, so a burst of large records left
its last deltas without one until the next round. A checkpoint now counts its own segments. The recovery of a failed log
was rewritten between the same two runs, and the two gains were not measured apart.
