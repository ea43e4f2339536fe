# Listings at one revision

## Problem

Each page showed its own instant, so a listing during merges could have a merge's sources and its output, or neither.
Listing 50,000 parts gave a wrong row count 22 times in 121. The documented remedy, a snapshot, writes every manifest to the
store and needs write access.

## Design

A version's index already says when it was bound, and the record that removes it is retained for reads of replaced
versions. So a page at a revision is the bound parts with an index up to the revision's, plus the parts removed after it.
The leader keeps no state for a listing, and a token works on any node and after a takeover.

The leader has the removals of the last 4 s in memory. For older ones it names the segments, which the caller's node reads
and caches. A revision includes the log that reached its index, because a restored pool issues the same indexes again.

S3 clients do not handle an expired token. The gateway's token therefore holds the last key beside the revision, and falls
back to the current instant.

## Measurements

Two nodes of an unoptimized build, 50,000 parts with random names, pages of 1,000, and merges of two random parts
throughout (909 in all):

| Paging | Wrong row counts |
|---|---|
| `start_after` alone | 5 of 6 |
| `page_token` | 0 of 6 |
| Python's `list_parts` | 0 of 6 |
| `deed ls` | 0 of 6 |
