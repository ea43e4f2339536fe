# The undo of a drop of all names was refused after a drop of a prefix in its transaction

**Found by** a model's reading of the code.

**How it showed.** A transaction dropped `p/` and then all names, and all parts had that prefix. Its undo without a prefix got 400.

**Cause.** The view had only the prefixes of the drops that had found a part.

**Fix.** It also has each prefix that includes an earlier one of that transaction.

**Tests.** `test_undo_covers_a_drop_whose_parts_an_earlier_drop_has_removed`.
