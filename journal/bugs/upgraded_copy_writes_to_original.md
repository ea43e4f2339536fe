# A drop in an upgraded copy emptied the table in the original pool

**Found by** the model-run `repair` test of 2027-01-08, on commit 6958471.

**How it showed.** A copy of a stopped pool of 0.2 was upgraded while the original's node ran again at its old peer address.
The copy listed the original's parts, and its drop removed them.

**Cause.** The caller sent the whole request to an unverified process, and relied on the callee to refuse it. Release 0.2
ignores the process ids and executes it.

**Fix.** S25. On each new connection, `PeerClient::SendVerified` first sends a request without a namespace, which no release
executes, and requires the callee's id in the reply. Verifying once per address was rejected: a process of 0.2 can take the
address later. I also looked for an encoding that 0.3.0 executes and 0.2 does not. A later member of the old `oneof` would
cancel the body, but 0.2 would still answer `OK`, which cannot be told from an answer of 0.3.0.

**Cost.** One more round trip for the calls that find a new connection. Nodes of 0.3.0 answer the greeting, but keep the bug
as callers.

**Test.** `UpgradeTest.EarlierReleaseAtAVerifiedAddressGetsNoRequestForANamespace`, and
`test_copy_is_upgraded_and_used_beside_its_original` in tests/upgrade.
