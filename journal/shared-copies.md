# Copies that snapshots share

## Problem

Each leader repacked the small parts of its namespaces into packs of its own, and so did each unloading. A table and seven
snapshots under eight leaders stored 8.04 times the distinct live bytes.

## Options

| Option | Result |
|---|---|
| Lead a snapshot where its source is led | Not built. An unloaded namespace must fill its own packs, so it would still copy. |
| Name every repacked object by its content | Not built. Leaders choose their batches independently, so the objects would differ. |
| One blob for each part, or for each object that another leader references | Not built. After a table moves, most segments have foreign references. By calculation that adds a PUT for one part in eight, or $0.62 per million. |
| **One blob for each old object and namespace, only for spans that a snapshot has copied** | Chosen. It costs a PUT for each old object, and a few GETs for each leader. |

A snapshot marks the spans of its parts. The source's leader gets only a hint in memory, so that a snapshot writes nothing to its source.

## Measurements

`bench/operations/measure_views.py snapshots 7`, as stored bytes per distinct live byte. Its rounds take 1 s, and all leaders
repack within about four of them. Two leaders that miss each other's blobs store them in two generations.

| Change, cumulative | Runs |
|---|---|
| None | 8.04 |
| Blobs named by content | 1.72, 2.07 |
| 128 writes at once instead of 8, after a read of the newest epoch | Three of 1.06 to 1.07, four of 1.90 to 2.09 |
| A leader that finds the blob in the generation before last waits for the index | Four of 1.06 to 1.07, three of 1.95 to 1.99, one of 2.71 |
| It loads the index of its pin before it writes | Ten of 1.06 to 1.07 |

The second and third changes closed real gaps, but were wrong guesses at the main one. A node loads only the index of the
newest round, so all lookups of a batch missed if a round began just after the pin.
The first and the last two rows are from unoptimized builds.
