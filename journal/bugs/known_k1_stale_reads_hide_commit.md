# A replaced leader behind a caching proxy reports an acknowledged part as absent

**Open.** **Found by** the model-run tester `stores`.

**Symptom.** A proxy starts to answer each GET with its last reply. A replaced leader then proves reads by its old head, until the periodic check of the store stops it.

**Cause.** A read proof assumes that a read sees every acknowledged write. The order of the reads does not help: the script fails in the same way with the head read last.

## Why no complete fix exists

A node that reads from the store gets the replies of a correct store in which the later commit has not happened yet. In that run it must answer `not_found`, so it does in both.
`REACH_STALE_HEAD_LOSES_SEGMENT` in `model/unsafe_store.pml` shows that a stale head can also lose a commit.

| Partial remedy, by argument | What remains |
|---|---|
| A conditional write in each read proof | Read-only nodes, loads and sealers still read. A proof would cost a PUT. |
| `Cache-Control: no-cache` | A proxy may ignore it, as that of the script does. |
| A unique query parameter in each GET | A cache may ignore the query. A 404 carries no echo that would prove its age. |
| A limit on the reply's `Date` | A proxy may set that header, and a paused machine has no clock to compare it with. |

**Test.** The script is expected to fail.
