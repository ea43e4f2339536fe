# A forked copy executed twice after the refusal of another call had expired

**Found by** the model-run test of clients.

**Symptom.** A copy of pyarrow got 404. Another process later sent the same id, and its retry succeeded. Its delayed first try then replaced a later write.

**Cause.** The second call committed in the next generation of the id, and bound no reuse marker. Once the refusal had expired, the delayed try found the first generation unused.

**Fix.** Every later request with an id first binds the reuse marker. [The general case](gateway_try_executes_after_other_receipt_expires.md) has the first attempt and the cost.

**Test.** `test_a_copy_executes_once_if_the_refusal_of_another_expires`.
