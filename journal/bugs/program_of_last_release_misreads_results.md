# A program that was built for 0.5.0 took errors for successes

**Found by** the model-run tester test-operator, in a build that was never released.

**Cause.** The layout of `Status` and `Result` had changed, but the soname had not.

**Fix.** The version is 0.6.0, and the soname follows it, so such a program does not load this library. There is no test of its own.
