# A delayed copy of the C++ SDK's CRT client executed after its call got 404

**Found by** the model-run test of the gateway fixes. The script sends that client's headers; the client itself was not run.

**Symptom.** A retry got 404. Others wrote the source and the target, and the delayed first try replaced the target.

**Cause.** That client states no try numbers, so `MayBeLaterTry` took none of its receipts for that of a retry.

**Fix.** For a try without a number, any receipt of the last 30 minutes may be that of a later try.

**Cost.** For 30 minutes after a 404, the identical copy of a forked CRT client can get 503.

**Test.** `test_a_delayed_crt_try_does_not_execute_after_a_refusal`.
