# A disk fault in TMPDIR changed the bytes of a wide part

**Found by** a model-run test of the clients.

**How it showed.** One page of the temporary file read back as zeros, and the part committed with them.

**Cause.** All checksums were computed after the bytes had been read back.

**Fix.** The temporary file consists of blocks of 256 KiB, whose CRC32C stays in memory. Each block is verified before any of its bytes reaches the writer, and a mismatch fails the part. The cost, two more passes of CRC32C over the spilled bytes, was not measured.

**Test.** `HostProcessTest.ADamagedTemporaryFileFailsThePart`.
