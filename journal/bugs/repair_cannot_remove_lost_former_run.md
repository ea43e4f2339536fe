# No repair succeeds while a former catalog run lacks both copies

**Found by** the model-run tester leads, on 0.5.0.

**Symptom.** Both packs of a former run were lost. Every repair exited with 1.

**Cause.** Nothing removed a former run from the runs that fsck checks.

**Fix.** It is listed as a loss of the earlier revisions and views, and a discard ends those former runs and their views.

**Cost.** That discard treats the shard like one with lost records: it raises the horizon, and a child needs `--divide-transactions`.

**Test.** `DiscardEndsAFormerRunWithoutACopy` in `tests/repair/move_damage_test.cc`.
