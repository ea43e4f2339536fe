# `deed_operations_total` omitted `overloaded` answers

**Found by** the model-run `user` test, on 0.3.0.

**Symptom.** Of 400 `unresolved` answers, the 114 with the reason `overloaded` were not counted.

**Cause.** Only `NodeCore::Submit` counted, but the API answers `unresolved` for errors that precede it.

**Fix.** `ApiRequest::RespondWithError` counts each such answer. `Submit` keeps its counters, which cover the library and the gateway.

**Cost.** A read that is answered with `overloaded` counts too, as its body says `unresolved`.

**Test.** `test_unresolved_answer_before_the_submission_is_counted` in `tests/e2e/test_metrics.py`.
