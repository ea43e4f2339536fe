# `deed ls` printed the C1 control characters of a name

**Found by** the model-run tester leads.

**How it showed.** U+009B, which can start a control sequence, reached the terminal.

**Cause.** The text output and `QuoteText` escaped only ASCII controls.

**Fix.** Both also escape U+007F to U+009F, U+2028 and U+2029.

**Test.** `test_control_characters_of_a_name_are_escaped`.
