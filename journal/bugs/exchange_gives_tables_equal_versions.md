# An exchange gave the properties of both tables one version

**Found by** a model-run test of the open leads.

**How it showed.** `require_properties` on one table committed with the version of the other.

**Cause.** The version was a hash of the operation and the mutation's index.

**Fix.** The hash includes the namespace.

**Test.** `TwoPhasePlanTest.AnExchangeGivesThePropertiesDifferentVersions`.
