# A part without a file crashed the node that completed its upload

**Found by** the model-run `gateway` test of 2027-01-08, on commit 6958471.

**How it showed.** A tenant cloned an upload's record to the name of a part, and sent a completion with a checksum. The node ended with SIGSEGV.

**Cause.** `PoolBackend::OpenPart` assumed that only the gateway writes the upload namespace, and read the first file of a part that had none.

**Fix.** It answers 400 `InvalidPart` unless the part has one file. `UploadNames::AddEntry` also checks the prefix of a name from a
receipt. Denying tokens the helper namespaces was rejected, because backups and restores write them.

**Test.** `GatewayTest.APartWithoutAFileIsInvalid`.
