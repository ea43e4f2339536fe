# Errors of the store used up the ephemeral ports

**Found by** the model-run tester `stress`, on version 0.5.0.

**Symptom.** After 40 s of 500 and 503 beside 1,000 waiting reads, all 28,232 ports were in TIME_WAIT, and the node committed nothing for a further 22 s. On a loaded machine the script passed
without a fix, because the node reached only 20,950 sockets.

**Cause.** The client closes a connection after a server fault, so that the next one may reach another server. The side that closes keeps its port for 60 s.

**Fix.** It closes such a connection, and the idle ones that the fault has made suspect, with a reset.

**Cost.** A store or a proxy may log these resets.

**Test.** `HttpClientTest.ResetsTheConnectionAfterAServerFault`.
