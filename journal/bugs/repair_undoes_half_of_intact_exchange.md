# A repair undoes half of an intact exchange, and loses parts whose records are intact

**Found by** the model-run tester repair, on 0.5.0.

**Symptom.** An unrelated segment was lost before a flush and an exchange. The table kept the parts that had left it, and they hid those that had arrived.

**Cause.** After a loss, a flush keeps its resident entries, and the record of a move removes stored parts only through their runs. The replay of a move now removes all departed resident parts and all visible runs.

**Fix and test.** See [repair_of_join_loses_stored_parts.md](repair_of_join_loses_stored_parts.md).
