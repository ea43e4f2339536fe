# The retry of pyarrow gets 503 after another client's write

**Open. Found by** the model-run work on [gateway_forked_clients_lose_writes](gateway_forked_clients_lose_writes.md), and a cost of that fix. The script of this name is an expected failure.

**How it shows.** A PUT commits, its reply is lost, and another client replaces the object. Each retry gets 503, so the call fails although it has committed. The later write stays.

**Why no answer is better.** Let a forked process repeat that call after the other client's write, and lose its first try. Its retry has the same invocation id, attempt number and content, so the gateway receives the same requests in both histories. A 200 without an execution loses the write of the forked process. An execution replaces the later write in the first history. Only 503 is true for both.
