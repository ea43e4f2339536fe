# A delayed `zonal enable` took effect after `zonal disable`

**Found by** the model-run tester `leads`.

**Symptom.** The last PUT of a killed `enable` arrived after `disable` had succeeded, and servers opened zonal logs.

**Cause.** `disable` wrote nothing if zonal logs were off, so the condition of that PUT still held.

**Fix.** It always writes a new revision of an existing configuration. It creates none: `enable` sends that PUT only once one exists, and a new one would hide the loss of the old one.

**Test.** `ZonalTest.DisableMakesTheDelayedWriteOfAnEnableFail`.
