# The feed was `expired` after a transaction of 9,000 parts with attributes (K73)

**Found by** the model-run tester `leads`.

**Symptom.** A subscriber that asked for no attributes got 410 after one transaction with 36 MB of them. Version 0.4.0 delivered it.

**Cause.** The attributes counted toward the 32 MiB of an event, which then lost all its parts.

**Fix.** Such an event first loses only its attributes. Only the calls that ask for them get `expired`, which is the documented limit, and a follower lists the shard again.

**Tests.** `FeedTest.AttributesBeyondTheLimitExpireOnlyTheCallsThatAskForThem`.
