# Every call through every interface

`bench/interfaces/time_interfaces.py --samples 3` ran at a load average of 55 to 80 on 32 cores, on the `s3` model. A PUT takes 60 ms there and a GET 25, with long tails,
so a median of three is uncertain by about 30 ms. The calls go to a node that does not lead their tables. No code was tuned to these inputs.

| | Small | Large |
|---|---|---|
| A part, with lognormal file sizes and non-ASCII paths; the library's files are of equal size | 7 files, 91 KB | 613 files, 41 MB |
| The table that is listed, restored and moved | 37 parts | 23,000 |
| A batch, and the clones of a transaction into another table | 3 parts | 700 |

| Small / large, ms | Library | HTTP | Python | Gateway | Command, `--node` | Command, embedded |
|---|---|---|---|---|---|---|
| List namespaces | 120 / 107 | 182 / 83 | 158 / 159 | 176 / 172 | 125 / 148 | 671 / 524 |
| Get revision | 25 / 25 | 71 / 35 | 36 / 20 | | 66 / 88 | 490 / 427 |
| Publish | 61 / 284 | 89 / 347 | 67 / 419 | 55 / 341 | 81 / 385 | 824 / 1,850 |
| Read changes | 0 / 1 | 0 / 1 | 1 / 1 | | 29 / 37 | 468 / 504 |
| Get outcome | 0 / 0 | 1 / 1 | 0 / 1 | | 23 / 32 | 410 / 407 |
| Resolve | 38 / 39 | 56 / 52 | 41 / 53 | 35 / 35 | 85 / 80 | 480 / 434 |
| Read file | 75 / 88 | 35 / 56 | 59 / 52 | 47 / 49 | 49 / 90 | 432 / 617 |
| Read part | 79 / 202 | 51 / 253 | 91 / 262 | 68 / 265 | 90 / 389 | 530 / 859 |
| Resolve batch | 41 / 40 | 41 / 53 | 44 / 63 | | 51 / 128 | 435 / 527 |
| Read batch | 64 / 36 | 25 / 65 | 77 / 140 | | 113 / 138 | 469 / 689 |
| List | 37 / 59 | 52 / 232 | 45 / 294 | 31 / 170 | 62 / 313 | 502 / 613 |
| Get properties | 42 / 26 | 45 / 57 | 38 / 45 | | 65 / 63 | 444 / 516 |
| Open view | 84 / 54 | 45 / 88 | 79 / 79 | | 100 / 100 | 641 / 824 |
| Renew view | 99 / 77 | 68 / 106 | 52 / 40 | | 99 / 124 | 693 / 768 |
| List views | 74 / 116 | 85 / 53 | 84 / 59 | | 109 / 116 | 475 / 566 |
| Restore | 1,049 / 9,230 | 1,170 / 9,094 | 1,043 / 9,363 | | 971 / 9,311 | 2,741 / 15,425 |
| Release view | 58 / 52 | 84 / 115 | 104 / 64 | | 118 / 103 | 736 / 821 |
| Clone | 55 / 63 | 78 / 58 | 53 / 57 | 42 / 78 | 80 / 106 | 666 / 690 |
| Rename | 79 / 92 | 84 / 85 | 56 / 44 | | 103 / 96 | 779 / 655 |
| Remove | 84 / 107 | 80 / 57 | 41 / 47 | 62 / 59 | 95 / 115 | 777 / 529 |
| Transaction | 492 / 550 | 493 / 555 | 562 / 558 | | 462 / 519 | 2,075 / 2,084 |
| Snapshot | 462 / 603 | 435 / 750 | 365 / 688 | | 493 / 793 | 1,777 / 2,391 |
| Set properties | 45 / 74 | 81 / 38 | 64 / 48 | | 106 / 81 | 1,872 / 1,965 |
| Rename namespace | 491 / 703 | 677 / 671 | 540 / 576 | | 613 / 696 | 2,924 / 2,607 |
| Exchange | 408 / 263 | 311 / 368 | 383 / 356 | | 358 / 294 | 2,854 / 2,957 |
| Drop | 85 / 91 | 102 / 113 | 98 / 89 | | 194 / 352 | 1,963 / 2,591 |
| Delete namespace | 197 / 291 | 255 / 254 | 209 / 254 | | 254 / 298 | 2,126 / 2,543 |
| Multipart upload |  | |  | 737 / 644 | |  |

Reads of a file or part include the resolve. A restore, a transaction and the calls on whole namespaces create a namespace, or lock two of them.

## The worst gaps

These are the calls that one interface made much slower than the others. *Before* is a median of two samples, at a load average of 80.

| Call | HTTP | Before | After | Cause and remedy |
|---|---|---|---|---|
| An embedded command's resolve of the large part; its other small reads | 52 | 795; 650 to 750 | 434; 410 to 620 | It ran the six round trips of the store's check, although it writes only an introduction. It now makes one write and deletes it, and the check precedes any other write, as in a read-only node. |
| `deed fetch` of the large part | 253 | 2,196 | 389 | It synced 613 files one after another, and now syncs 16 at a time. |

The disk was shared, so that gain is uncertain. A script that only writes and syncs those files took 0.60 and 0.78 s serially, and 0.36 and 0.31 s on 16 threads. Starting the write-back at
each `close` took 1.33 and 0.20 s, and was not kept.

The one write remains, because without it a read would wait 5 s for its introduction while the store refuses writes.

## Not fixed

- An embedded read still takes eight times as long as one through a node. It needs about ten round trips in a row: the pool, the write and its deletion, the secret, the binding, the members, the introduction and the proof.
- An embedded mutation keeps the whole check. One that leads a namespace also opens and seals a log, and takes 2 to 3 s.
- A restore of 23,000 parts takes 9 s through every interface, and their snapshot 0.7 s. It was not profiled.
- `Client.fetch` in Python still syncs its files one after another. The table has `read_part`.
