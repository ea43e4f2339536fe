# The `deed` command dropped an argument `++`

**Found by** the model-run tester `operator_tools`.

**Symptom.** `deed ls ++` listed the namespaces, and `deed resolve t first ++` answered for one name. Both exited with 0.

**Cause.** CLI11 takes `++` for the end of a subcommand, and has no switch for that.

**Fix.** `ParseArguments` appends a NUL to that argument, and a transform of each option removes it. Refusing the argument was rejected, since `--prefix ++` has always worked.

**Tests.** `test_double_plus_is_a_name`.
