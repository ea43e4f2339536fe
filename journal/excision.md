# Excising ranges of removed names

## Problem

A retention by age removes the first names of a table. Their shadows stayed until half of all parts were removed, and each listing scanned them and the parts below them.
With 1.1 of 2.4 million parts removed and a `memory-limit` of 256 MiB, a listing of one part took 28 to 30 s. So did every call that lists one part to find a revision.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Compact all tiers earlier | Rejected. A flush has the oldest and the newest names, so its run overlaps all others, and each compaction would rewrite the table. |
| Compact all tiers once listings have wasted as much work | Rejected. A table of 100 million parts with a million removed would first serve a hundred slow listings. |
| Remember empty ranges in the leader | Rejected. Each new leader, and each reader of the store, would pay again. |
| Merge one range into the oldest tier | Rejected. The runs at both ends of each tier would have to be cut. |
| Read further ahead in a continued scan | Built, for the listings before an excision. It saves round trips, but their number still grows with the removed parts. |
| Delete the dead entries of one range from each tier (S263) | Chosen. No entry changes its tier, so the order of the others cannot change. |

A flush reports a range if it has 8,192 consecutive shadows, so the first listing is already fast. Slower removals leave no such flush, and are reported by a listing that has to continue its scan.
A range may have one live name for 16 dead ones, since a retention often spares a few parts. The threshold is about the number of parts in one run, so the rewrite of the ends costs a constant for each removed part and tier.

On one busy machine with the emulator, that listing then took 0.5 s, its repetition under 0.1 s, and a page of 10,000 names 0.2 s instead of 18 to 20 s. That is one run, with both changes.

## Other features

An excision is a compaction for all of them: it has the same record, waits for the same locks (S115), and changes no part that a search returns. Earlier revisions read removed parts from their segments or from views, never from shadows.
It does not run on the narrowed runs of a split or a join, which a full compaction rewrites first, nor beside hidden parts, which only a repair may drop. It has no model of its own, since it changes no answer.

## What remains

A listing still skips the resident shadows, which are at most one flush, and up to 16 removed names for each live one in a range that is not mostly dead. It also skips the parts of a drop until their purge.
