# The drop of a half-closed client that had left removed a later part

**Found by** a model-run test of the gateway.

**How it showed.** A client shut down its output, and closed its socket at its timeout. Its node sent the drop 3 s later.

**Cause.** The node probed such a connection once, and a `close()` after a shutdown sends nothing.

**Fix.** Each check sends one more byte of `HTTP/1.1 `. The cost: after nine checks, the node sends the operation no more, and it stays unresolved.

**Test.** `HttpCallerTest` in `tests/net`.
