# A wait or an abort named a home that the token could not read

**Found by** the model-run test of clients of 2027-01-09.

**How it showed.** A part was renamed from a private namespace into a shared one. A token that read only the shared one waited for the operation, and got the private name as `namespace`.

**Cause.** A wait follows a claim to the home (S48), and `RedactOutcome` did not check that field. The message of an `unresolved` outcome and one error could name the home too.

**Fix.** `namespace` is empty for such a token, and it gets the message of no looked-up outcome. `deed operation --verify` then accepts the receipt in any namespace of the segment.

**Cost.** A scoped token gets only the reason of an unresolved wait or abort.

**Test.** `test_an_outcome_hides_an_unreadable_home`, and `tests/reproductions/outcome_names_unreadable_home.py`.
