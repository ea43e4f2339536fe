# Each earlier transfer of a large table delayed an erasure

**Found by** the model-run tester `leads`.

**How it showed.** Two tables with catalog runs were exchanged 120 times while a view was open. After its release, the erasure of the idle pool failed at its limit of 60 s.

**Cause.** Each transfer adds an inherited view that stands for the previous one (S117). A leader asked about each of them every 2 s, so one link of the chain ended in that time.

**Fix.** A source answers with the positions, epochs and sources of its views. The leader follows the inherited ones to the start of the chain, with one inquiry for each shard,
and ends all its inherited views that stand for no opened one. The script's erasure then took 6 s.

**Rejected.** Asking again as soon as a link has ended still takes two store requests in sequence for each transfer.

**Cost.** While a view is open at the start of a chain of renames, each leader in the chain asks all earlier shards. Exchanges need fewer inquiries than before.

**Test.** `TransferTest.AChainOfInheritedViewsEndsTogetherWithTheViewAtItsStart`. The Spin model has chains of one link only.
