# One open upload ended a node that had a file size limit

**Found by** a model-run test of the clients.

**How it showed.** With `ulimit -f` at 1 GiB, an upload of 150 MiB ended the node with SIGXFSZ.

**Cause.** Each file had a sparse region of a whole chunk in the temporary file, and nothing compared its offset with the limit.

**Fix.** Blocks of 256 KiB are allocated as they are needed, so that upload succeeds. A block beyond the limit fails only its part.

**Test.** `HostProcessTest.AFileSizeLimitFailsOnlyThePartThatExceedsIt`.
