# A simulator seed exceeded the CPU guard

**Found by** the model-run simulator seed 3024908.

**Symptom.** The guard ended the seed after 120 s of CPU time.

**Cause.** There was no endless loop: without the guard, the seed passes after 132 s of CPU time and 445 rounds of the collector. It draws tiny rounds and tiny index runs, which no user can set.
So 175 partial rounds fold a backlog, and each writes up to 3,000 objects. About once a virtual second, the simulator's check for garbage listed those objects twice, and built the set of their keys.

**Fix.** `ObjectTable::ListKeys` copies only the keys, and the check builds that set only while it can excuse a key. The seed then took 68 s. The product and the guard are unchanged.

**Test.** None, since no behavior has changed. A seed with a longer backlog can still reach the guard.

**A related seed.** In seed 6098639 all 209 rounds were partial, so the collector deleted no garbage. A round there folds four checkpoints of a log, and one leader wrote
about seven in each round, because idle shards were woken and unloaded in every pass of the waker. The reason was [a clock that was six hours ahead](fast_clock_wakes_idle_shards_in_every_pass.md), which has since been fixed.
A default round folds four million entries.
