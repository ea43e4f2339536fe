# The pause of a planned move

## Problem

Six nodes had a publish p99 of 349 to 379 ms in the seconds 6 to 17 after their start, against 139 to 146 in 0.4.0. The load simulator showed the cause: all leaders merge their logs in the same few
seconds, and each move stops its table for these steps in a row.

| Step | Store round trips | Now |
|---|---|---|
| The release | A PUT | Unchanged |
| The receiver reads the last segments, and then the head | Two rounds of GETs, after those of the other moves from that log | Beside the next two steps |
| The binding | A PUT | Unchanged |
| The binding marker (S78), and the check of the store (S99) | The slowest of three PUTs | Unchanged |

## Design

**The receiver binds the next term on the leader's reply.** That reply follows the same proof as the answer to an operation, so S10 is unchanged. A leader of another term used to answer OK without a
release, which was harmless only while the reply was ignored. The receiver still serves only a state that ends with the release. If that read fails, the term is adopted as a late binding.
`log.pml` has this order, and `release_confirmed_early` is its mutant.

**Each leader waits for a random time of up to 12 s before it merges its log.** It then moves all its tables together, so the receiver reads its tail once. The wait ends about 20 s after
a start, from which the cost has a target.

## Numbers

`deed-load-sim merging_logs`, publish latencies in ms, the range of seeds 1 to 6.

| Variant | p99 of the worst 5 s | p99 of the worst 10 s | p99.9 of 24 s |
|---|---|---|---|
| Before | 323 to 453 | 292 to 383 | 413 to 511 |
| Only the overlapping read | 244 to 284 | 169 to 237 | 305 to 341 |
| Only the random wait | 281 to 373 | 180 to 316 | 435 to 510 |
| **Both** | 176 to 226 | 155 to 169 | 312 to 337 |

Without any move, the p99 is about 140. A wait of up to 16 s ended the merges 25 s after the start.

## Not built

A call that meets a move still waits for up to three writes before its own, and the goal was one.

| Option | Verdict |
|---|---|
| Write the marker and run the check beside the first segment | It would save about 100 ms. Every answer, the feed and the checkpoints would have to wait for them, and a reader of the store could see a record of a term whose rollback nothing detects. |
| Write the marker beside the binding | A marker that is ahead of its binding is the evidence of a rollback. |
| Move one table at a time | Each would read the tail again, with about 100 GETs, and a log saves nothing until its last table has left. |
