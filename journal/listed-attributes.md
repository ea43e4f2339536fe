# Attributes in listings and the feed, and reads at a revision

An engine stores the bounds of a part as attributes. In 0.4.0 it had to resolve every manifest to read them.

The events of the feed and the replicas of followers now always hold the attributes, and a call only selects whether it gets them. One stream serves all subscribers
of a node and its relays, so it cannot depend on one caller's option. The cost is memory, and attributes count toward the size limit of an event: a model-run
test got `expired` after one transaction of 9,000 parts with 4 KB each, which 0.4.0 delivered.

| Rejected option | Why not |
|---|---|
| The feed resolves the added parts on request | Each subscriber would fetch whole manifests from the leader, and those of replaced parts from the store. |
| Listings with attributes bypass followers | They are the listing of every query, so the leader would serve the whole fleet. |
| A resolve that compares its version with the positions of a revision | It needs the history of removals, splits and views a second time. A resolve at a revision lists its names instead, 16 to a group. |

These are single runs with two nodes on the `s3` model, 20,000 parts of 10 files and two attributes, and a load average of about 55 on 32 cores. The library was not timed.

| Call | Seconds |
|---|---|
| One HTTP page of 10,000 parts with attributes | 0.18 |
| All parts with attributes from Python (the target is 0.2) | 0.42 to 0.46 |
| `deed ls --include-attributes`, with the start of its node | 0.8 to 1.0 |
| A resolve of 5,000 names from Python, without and with a revision | 0.37 to 0.42, and 0.40 to 0.50 |
