# A null pointer crashed the C interface

**How it showed.** A call with a null node ended the process. Bindings pass null for an object that they have freed or failed to create.

**Fix.** Every function checks its handles, outputs and arrays, and returns `invalid_argument` with the parameter's name.

**Test.** `CApiTest.RejectsNullPointers`.
