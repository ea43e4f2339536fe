# The reported costs included requests with a 5xx reply

**Symptom.** `deed bench`, the fleet's report and the load simulator charged for throttled and failed requests. S3 bills no request
that it answers with a 5xx status, so the costs under throttling and in brownouts were too high.

**Cause.** The emulator counted requests by method and faults by kind, so no report could tell which method had failed.

**Fix.** The emulator counts `server_errors` by method, and the reports subtract them. `test_requests_with_a_5xx_reply_cost_nothing` in
`tests/bench/test_bench_command.py` covers it. The costs of zonal buckets and of `bench/alternatives` come from the clients' counters,
and still include such requests.
