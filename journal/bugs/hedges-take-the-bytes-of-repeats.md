# Hedges took the bytes of repeated segments

With the one redundancy budget, `AThousandRenamesPerSecondMoveNoTable` had 440 / 643 ms against a limit of 500 for the p99. Hedges overdrew the balance, and the
repeats then got less than the spare bandwidth had paid for.

| Option | p99 in ms |
|---|---|
| A budget eight times as large | 629 |
| One round of read proofs | 650 |
| Hedges that cost nothing | 483 |
| Repeats always get the bytes of the headroom (chosen) | 479 |
| A hedged read of a suffix costs no bytes (`d3942b56`) | 483 |

The hedged read of a small register is still charged 256 KiB, the upper bound of its range. The last option corrects that, but was taken back: with it, `key_write_limit` and
`target_guarded_inserts` each failed with 3 of 8 seeds, including CI's. Their causes are not found, and their rates of failure without that option are not measured.

That option is now in place. In the one traced failure of `key_write_limit`, a planned move outlived the pause of its sender, and took the table from the successor just after its binding.
The second write of the binding then waited for the key's limit. A move now ends if the leader changes, and seeds 1 to 8 take 2.2 to 2.5 s against a limit of 3.

With the chosen option, seed 1 of `throttled_bucket_settled` had a p99 of 926 ms against 500. A burst of throttled replies had cut one leader's limit from about 12 writes a second to 1.5.
`kMaxGainScale` is now 1.75 instead of 2, and seeds 1 to 3 have 340 to 382 ms. With 1.5, `LimitEndsAfterTheBucketHasSplit` fails. The stall had occurred with only one of six seeds, so three
seeds do not show that it is gone.
