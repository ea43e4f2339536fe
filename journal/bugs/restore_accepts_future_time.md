# A restore of a future time gave the current state

**Found by** a model-run review of the restore fixes of 2027-01-09.

**How it showed.** `restore --at` with a time in the future, for example from a wrong time zone, succeeded. A restore of that time after it had passed lacked the parts that were published in between.

**Cause.** The search returned the newest position, and the restore's record kept it for that time (S90).

**Fix.** A time that is over a second ahead of the node's clock and the store's is `invalid_argument`. A state may be that much older than its time anyway.

**Cost.** A caller with a fast clock cannot pass its own current time.

**Test.** `RestoreTest.AFutureTimeDoesNotSelectTheCurrentState`.
