# Hedges took the bytes of repeated segments

With the one redundancy budget, `AThousandRenamesPerSecondMoveNoTable` had 440 / 643 ms against a limit of 500 for the p99. Hedges overdrew the balance, and the
repeats then got less than the spare bandwidth had paid for.

| Option | p99 in ms |
|---|---|
| A budget eight times as large | 629 |
| One round of read proofs | 650 |
| Hedges that cost nothing | 483 |
| Repeats always get the bytes of the headroom (chosen) | 479 |
