# Behind nginx a DELETE or a PUT applied twice

Status: fixed

- **Found by** an independent test of the balancers.
- **How it showed.** A gateway died before its answer, nginx sent the request to another, and a later write was wiped out.
- **Cause.** nginx takes those methods for safe to repeat.
- **Fix.** The supplied file gives each such request an `Idempotency-Key` if it has none.
- **Test.** `BalancerFilesTest.nginxAppliesNoWriteTwice`
- **Notes.** `proxy_next_upstream off` was rejected: a rolling restart would then fail requests.
