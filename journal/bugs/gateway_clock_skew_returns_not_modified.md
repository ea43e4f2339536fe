# A replaced object got 304 Not Modified

**Found by** the model-run `gateway` test of 2027-01-08, on commit 6958471.

**How it showed.** One leader's clock was 60 s ahead. After a change of the leader, the new version's `Last-Modified` was 57 s before the old one's.

**Cause.** The commit time was the leader's wall clock.

**Fix.** S83. A leader takes its timestamps from its own clock only while that agrees with the `Date` headers of the store. Otherwise it takes the nearest
time that they permit. Successive replies narrow that range to about a second.

| Rejected option | Reason |
|---|---|
| Report "unmodified" only for a date that equals `Last-Modified` | `If-Unmodified-Since` with the present time would fail. |
| Keep the commit times of a name rising by a second | The times of a key with several writes a second would run ahead without a bound. |

**Cost.** Commit times follow the store's clock if the two differ. Dates cannot order two writes within about two seconds on leaders with wrong
clocks, just as they cannot order two writes of one second. ETags can.

**Test.** `ClockErrorTest.TimestampsOfTwoLeadersAgree`.
