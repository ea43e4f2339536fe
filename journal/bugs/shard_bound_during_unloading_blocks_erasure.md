# A shard that a failed node had bound during its unloading blocked every erasure

**Found by** `deed-sim --seed 910045875` on 5868c0e5: "timeout while erasing: log 41c5a74671053216 of server "n0" has not rewritten its objects".

**Symptom.** The erasure timed out after 1,500 rounds, in all of which one healthy leader reported the same old erased epoch. Nothing was lost, and the erasure did not claim success.

**Cause.** The cause was in the product. That leader had released an idle shard in order to unload it. Another node bound the next term first, and crashed before its first record. The collector did not know of
the shard, since the sealed log did not mention it, and no call needed it again. So the first leader kept the released term, and its erased epoch, for ever. `WatchRelease` takes such a shard back,
but it was started only for a release that names a successor.

**Fix.** A release without a successor is watched too, if it is still not forgotten after 10 s. An ordinary unloading ends before that, and costs no further request.
The seed passes on 5868c0e5 with this change, and without it the same build gives the original digest.

**Wrong guess.** The first fix was a new pass of the unloader. Its test showed that an existing mechanism had already adopted the shard of an ordinary release.

**Test.** `IdleLogErasureTest.ErasureFinishesAfterANodeHasBoundATableInUnloadingAndCrashed`, which fails without the fix.

**A second step.** That watch also took back a shard whose unloading was merely slow, which `RestoresAServedTermThatALateUnloadReplacedAfterARollback` showed. It now waits until another node has bound the term.
