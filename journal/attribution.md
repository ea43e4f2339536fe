# Principals, the audit log and attribution

## Problem

Nothing recorded who had removed a part. A table with 1,000 writes and one with 10 had equal metrics, and a publish of 2 s logged nothing.

## Decisions

The alternatives were rejected by reasoning, and were not built.

| Decision | Alternative | Reason |
|---|---|---|
| The principal is in the receipt, and in each change that has no receipt. | In each part | A removal leaves no part, and a table of a million parts would hold a million copies. |
| It is in no digest. | In the mutation digest | A retry after the rotation of a token would be a reuse of its id. |
| The log is read from the segments that the feed's index names. | From receipts, which last 24 hours | Receipts have no removed names. Adding them would keep a name for a day after its erasure, and about double the receipts of the reference workload. The cost is that the log covers only `gc-retention`. |
| The log has a reader of its own. | The feed, from its oldest revision | The shards of a split table have no common oldest instant, and the feed waits forever for the share of a transaction that precedes its start. |
| A large drop is logged as its prefix. | Its parts, as in the feed | They are listed at the previous position, which is unknown after a deleted segment. |
| A node reports the rates of its last two windows. | Two samples of counters | Counters must have every name to be subtracted. Rates can be cut to the heaviest 100 on each node. |
| A window admits the first 512 names. | A sketch of heavy hitters | A busy name has a request soon after the table is cleared, and admitted names have exact counts. |
| Store requests are divided by weight. | Counting them for each table | One PUT carries the parts of many tables, on another node than their callers'. |
| Stages are passed down as a pointer to the request's trace. | A context that tasks inherit | Tasks outlive their requests, and each resumption would pay for it. |
| A request above its rate waits. | An immediate 429 | A client with a fixed number of threads would spin, and existing clients know only 503. |
| Bytes delay the later transfers of files. | Pacing each transfer | A paced transfer holds its buffers, so the limited tenant would starve the others of memory. |

At first the bytes delayed every later request. A commit then waited for its own upload, timed out, and its retry staged the files again, so a large part could never commit.

## Cost

Callgrind counted 518,383 instructions for each of 400 sequential publishes of ten small files before the change (ff25a17c), and 518,456 after it, in one run each. Such a publish has a segment
of its own. Recording a request takes 438 instructions. A principal adds its length plus two bytes to a receipt.

No rule of the protocol depends on any of this.
