# `deed resolve` and `deed scan` split a name in brackets

**Found by** the model-run tester test-clients.

**How it showed.** `deed scan t '[id]'` printed the file `id`, and `deed resolve t a '[a,b]'` resolved three names.

**Cause.** CLI11 reads such an argument of a vector option as a list.

**Fix.** `TakeLiteralArguments` turns that off for the names, paths and namespaces of `resolve`, `scan` and `du`.

**Test.** `test_brackets_are_part_of_a_name`.
