# Inquiries about old locks

## Problem

A shard asked the home about each lock that was half a second old, and again every 1.5 s. Locks also become old when the leaders are only slow. On 300 nodes that were
short of CPU time, this caused [480,000 inquiries in 60 s](fleet-after-packs.md#300-nodes), which kept the leaders slow.

## Options

Only the last one was built.

| Option | Result |
|---|---|
| A delay of five times the median time of a resolution | With few shards, every merge waits for a failed one. The median then rises exactly when inquiries are needed. |
| Each request of a home lists its running tries | The size of the requests then grows with the delay. A home that is alive may also have lost an abort. |
| The home holds an inquiry until one of its tries ends | A lock that is abandoned meanwhile waits for that reply, and each silent call causes pings. |
| One request for all old locks of a home, with a backoff from 1 to 4 s while it has abandoned none | Chosen. The rate depends only on the number of pairs of leaders. |

The first inquiry has no backoff, so the locks of a killed home end as early as before. In a fleet that was already slow, they can last 4 s longer.

## Figures

| Inquiries a second | Before | After |
|---|---|---|
| `default_split_killed_during_split`, simulated with seed 1 | 104 | 3.5 |
| 300 real nodes while leaders were slow or failing | 8,000 | At most 321 |

The first row also has the [combined prepare](combined-prepare.md). The runs of the second row differ in much else, above all in their shards: about 100 against 32.

**Test.** `InquiryTest`, and the mutant `intent_times_out`.
