# Tests changed with format 6 and the pool's periods

| Test | Change and reason | What shows that its bug cannot occur |
|---|---|---|
| `UpgradeTest.RequestsNameOnlyLogsAndTheRegistersOfThePool` | It also allows the fence object of the old log. Its old node now has format 5, whose writers read that object (S131). | The same test still rejects every request for a namespace. |
