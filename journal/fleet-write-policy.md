# What a log should send on the fleet

## Questions for many machines

The fleet's logs repeat nothing and do not merge, because scheduling noise on its tunnels looks like a full link. The load simulator has no such noise, and one machine has no links.
So these questions need real machines. Twelve machines of the standard fleet answer them, since each carries the same load as in the fleet of sixty.

1. Do repeats gain on these links once merge outputs bypass the logs, and how many?
2. Which flush interval and which interval of background packs give the best p99 for their cost?
3. Do fewer, busier logs gain, or do they fill their machines' links?

The full fleet then answers where the time goes after commits take one round trip, healthy and under faults.
