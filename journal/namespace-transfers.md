# Renaming and exchanging namespaces

[docs/tables.md](../docs/tables.md#renaming-and-exchanging) describes what is built, and has its rules (S152 to S155).

## Problem

A rename was a snapshot and a deletion in one transaction. It had all manifests in memory, logged each of them several times, and blocked the table meanwhile.
With 100,000 parts it took 3 s. With 300,000 it stayed unresolved in 3 of 6 runs on a loaded machine. There was no exchange.

## Options

Only the last one was built. The others were compared by reading the code.

| Option | Result |
|---|---|
| An indirection from the name to an identity | Rejected. It keeps the shards and the feed, and moves nothing. But an operation's home is its namespace, so a retry after an exchange would find no receipt and run again. Every read would also have to prove the mapping, and scopes, backups and fsck would see two kinds of names. |
| The target borrows the runs, and logs their parts again in the background | Rejected. It needs no rule for fsck, but uploads every manifest, and each removal of a borrowed part is a special case. |
| The runs move by reference, as in a split (chosen) | The locks, the inherited runs, the former runs and the inherited view exist already. Receipts, scopes and history stay with the name. |

A snapshot still copies its manifests. Its parts need references of their own, and a run is no reference to file data (S113).

## What a split did not need

| Problem | Solution | Rejected |
|---|---|---|
| Two tables of one leader have equal versions, often for equal names | An offset for the indexes, which a reader of the run adds (S153) | A new nonce alone: the history of removals is found by the index. An offset of the target's last index: it doubles with each exchange, and overflows after 60. |
| A view of the source needs the present locations of its parts | The resolve continues in the target (S154) | Reading the former runs: the target's repacker moves the files. |
| fsck loads each namespace at its own instant | It detects a trace with one side of a transfer, and fails (S155) | Adjusting the counts: the runs of the transfer may be collected before the check has read the logs. |
| The parts keep their commit times | A split namespace refuses the times before a transfer | Treating it as a split in the timeline: the view of a later drop would then stand for the times before the transfer too. |

## Measurements

One run each, with one server, empty parts with 120 bytes of attributes, and the `s3` model. Other work kept the machine's load average at about 50.
The bytes are all uploads during the call. They depend on how many parts were resident, and not on the size of the table.

| Parts | Rename to a new name | Rename back | Exchange | Uploads of each |
|---|---|---|---|---|
| 5,000 | 990 ms | 436 ms | 470 ms | 5 to 9 MB |
| 100,000 | 796 ms | 583 ms | 531 ms | 10 to 15 MB |
| 600,000, right after a flush | 759 ms | 333 ms | 289 ms | 29 to 42 KB |

The first rename also binds the new namespace and `.deed-deleted`. An earlier run with 5,000 parts took 913 and 489 ms.
In 32 of 76 seeds of `deed-sim --transfers`, which transfers every second or so, a check failed by S155. It now [repeats its trace](bugs/fsck_fails_at_large_transfer.md).

## A limit that a table could pass

A put could state any sequence up to the limit. The next insert got a higher one, which no backup or restore could state, so one token could stop the backups of a pool.
An independent tester found that. HTTP now accepts 2^53 and the library 2^60, and a transfer is refused if its offset would reach 2^59.

## Deleted namespaces

A listing read the properties of each name in `.deed-deleted`, since that part was committed before the deletion and never removed. Now the deletion's own transaction binds it, and the next creation removes it.
`deed ls` beside 500 deleted namespaces takes 36 GETs; it took over 500. A deletion has two phases now, instead of two single records.

That exposed another cost: the deletion of a split table was never deferred, because its new properties counted as a version. The resolution now looks for staged parts instead.
