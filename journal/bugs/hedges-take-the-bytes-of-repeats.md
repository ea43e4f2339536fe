# Hedges took the bytes of repeated segments

With the one redundancy budget, `AThousandRenamesPerSecondMoveNoTable` had 440 / 643 ms against a limit of 500 for the p99. Hedges overdrew the balance, and the
repeats then got less than the spare bandwidth had paid for.

| Option | p99 in ms |
|---|---|
| A budget eight times as large | 629 |
| One round of read proofs | 650 |
| Hedges that cost nothing | 483 |
| Repeats always get the bytes of the headroom | 479 |
| A hedged read of a suffix costs no bytes (chosen) | 483 |

The hedged read of a small register was charged 256 KiB, the upper bound of its range. The fourth option left that error in place.

With the fourth option, seed 1 of `throttled_bucket_settled` also had a stall of 1.7 s, and a p99 of 926 ms against 500. Seeds 2 to 6 had 336 to 437 ms with it, and
330 to 454 without it. So that stall probably has another cause, which is not found. Commit `c3113d8f` shows it.
