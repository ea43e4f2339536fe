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

