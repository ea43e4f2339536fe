# A node that was paused replaces a silent leader late

- **Finder:** the model-run test of recorded histories.
- **Symptom:** after a node's own pause of 15 s, its publish to a paused leader got 504 after 30 s (REC2).
- **Cause:** `PeerClient` counted the pause as the transit of each reply, and pings wait for twice that.
- **Fix:** `PauseDetector` excludes calls that span a pause. A ping's slack also ends with the late replies that justify it, which has no test of its own.
- **Test:** `FailoverTest.PeerThatWasPausedCommitsWithinTwoSecondsOfAPause` took about 9 s without the fix.
