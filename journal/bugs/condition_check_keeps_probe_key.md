# The key of the condition check never left the pool

About one simulator seed in a thousand reported that the collector never removes a key under `probe/`. Each round checks the store's conditions (S99) on a key that
lives 10 s, so with frequent rounds one such key always existed.

| Option | Result |
|---|---|
| Delete the key after each check | No seed of 4,000 kept a key. But a busy collector writes a key twice in each round, and `DoesNotRepackPartsThatLiveShorterThanTheRetentionPeriod` failed, for a cause that was not traced. |
| Delete it after an idle round | Chosen, so that an idle pool drains. Six seeds of 4,000 still ended with a key. |

The oracle was wrong to require a moment without any probe key. Its first replacement accepted one new key, which a review found less strict, since that key might leak.
It now accepts a sole new key only after it has seen the deletion of an earlier such key. A second review found that the successor itself could still leak unnoticed.

`test_pool_drains_to_its_control_objects_after_a_drop_and_a_crash` also always found a key. The first guess was that the deletion after an idle round had no effect. It works: the key
was that of the killed node, and the sweep deletes it only after five minutes. The key's name now starts with the id of its node's log, and the retirement of that log lists and deletes it.
The test again accepts no probe key, and the oracle only one that a running verifier still uses.

## A false stop

Seed 3279 of the first option stopped a node on a correct store. The node was paused for 4 s during the round that confirms a defect, and the sweep deleted that round's key.
The round used the default timeout of 30 s instead of the node's, which the simulator keeps below its short `probe_lifetime`. With default settings, the two timeouts are equal.
