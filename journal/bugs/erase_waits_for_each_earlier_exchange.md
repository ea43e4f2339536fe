# Each earlier transfer of a large table delayed an erasure

**Found by** the model-run tester `leads`.

**How it showed.** Two tables with catalog runs were exchanged 120 times while a view was open. After its release, the erasure of the idle pool failed at its limit of 60 s.

**Cause.** Each transfer adds an inherited view that stands for the previous one (S117). A leader asked about each of them every 2 s, so one link of the chain ended in that time.

**Fix.** A source answers with the positions, epochs and sources of its views. A leader that has ended an inherited view asks again at once, while another one waits only for an inherited view.

**Failed attempt.** A leader first ended all inherited views that stood for no opened one, without waiting for the earlier links. The seeds 516 and 1951 then found a view that contained a part without a reference:
an inherited view in a former shard, whose own leader had not ended it yet. No reader was shown to use it, but the rule is back to ending a chain from its start.

**What remains.** Where a chain passes to another leader, that link can still take 2 s. The script `erase_waits_for_transfers_between_leaders` shows that.

**Cost.** While a view is open at the start of a chain of renames, each leader in the chain asks all earlier shards. Exchanges need fewer inquiries than before.

**Test.** `TransferTest.AChainOfInheritedViewsEndsTogetherWithTheViewAtItsStart`. The Spin model has chains of one link only.
