# One lost upload failed all retries of its call

**Found by** a model-run fault test. Version 0.4.0 has it too.

**How it showed.** A gateway was paused and sealed during a PUT. Every retry of that call then got 503, on all nodes, if the call had `x-amz-meta-deed-call-id` or came from the CRT client.

**Cause.** A try without a try number may pass all eight generations. It could not tell the refusal that its own upload had caused from that of an earlier try, and used up all of them.

**Fix.** The node marks an upload whose content it had to discard, and the try ends at that refusal.

**Test.** The script of this name in `tests/reproductions`.
