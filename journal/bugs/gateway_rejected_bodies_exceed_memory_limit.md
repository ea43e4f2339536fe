# Clients without credentials made a node hold 1 MiB for each connection

**Found by** the model-run `gateway` test of 2027-01-08, on commit 6958471.

**How it showed.** 1,200 rejected requests that withheld their last byte added 1,206 MiB of resident memory, on either listener.

**Cause.** To keep the connection, the server read the rest of a rejected body into one buffer without a reservation. An XML body
could also exceed the declared size for which its memory was reserved.

**Fix.** The rest is discarded in pieces of 4 KiB, and a body fails as soon as it exceeds its declared size.

**Test.** `tests/e2e/test_rejected_bodies.py`.
