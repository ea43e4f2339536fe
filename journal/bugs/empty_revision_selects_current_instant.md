# An empty revision listed the current parts

**Found by** the model-run `clients` test, on 0.3.0.

**Symptom.** With an unset variable, `deed ls --revision "$REVISION"`, `deed scan` and `GET NS/parts?revision=` showed the current
instant instead of a view.

**Cause.** They took an empty value for an absent one.

**Fix.** Both commands reject it, and the API rejects an empty `revision` or `page_token`.

**Cost.** A program that sends an empty `page_token` for its first page must omit it.

**Test.** `test_empty_value_is_rejected` and `test_empty_position_of_a_listing_is_rejected` in `tests/e2e/test_cli_edge_cases.py`.
