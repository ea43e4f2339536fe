# The damage oracle took a takeover for a silent discard

**Found by** `deed-sim --damage --seed 771304851` on e178afc: "S31: a loss was discarded without the option".

**How it showed.** A segment of a sealed log was deleted at 13.4 s. A repair listed the loss of namespace `b` at 30.9 s, and changed nothing. The later repairs with
`discards_lost` listed no loss.

**Cause.** The repair was right. A server had read the whole log at 12.9 s to take over two other namespaces, and keeps a sealed log in memory for 30 s. At 39.3 s it
took over `b` from that copy and wrote a checkpoint, so nothing was lost any more. The oracle knew such a recovery only for a blob that is uploaded again.

**Fix.** The oracle accepts a missing discard if a server, and not a repair, was the first to write each binding of the listed namespaces after the damage.
It then requires all their acknowledged parts and removals, including those that it had stopped checking. With only this change, the seed passes on e178afc.

**Test.** `DiscardTest.NothingIsDiscardedAfterATakeoverFromACachedLog`. The mutant `repair_discards_by_default` is still caught.
