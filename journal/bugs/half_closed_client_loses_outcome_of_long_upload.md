# A half-closed client got no outcome after a long upload

**Found by** a model-run test of the fixes of uploads.

**Symptom.** A client sent a body for 37 s, and then shut down its output. The node reset the connection a second later, although the publish then committed.

**Cause.** The 35 s that a mutation gets for such a client counted from the start of the request.

**Fix.** They count from the end of the client's input. So the mutation of a client that has really left can keep its memory for 35 s after that.

**Test.** The script runs in CI, since the trigger is the duration itself.
