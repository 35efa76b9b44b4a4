# Behind nginx a DELETE or a PUT applied twice

Status: fixed

- **Found by** an independent test of the balancers.
- **How it showed.** A gateway died before its answer, nginx sent the request to another, and a later write was wiped out.
- **Cause.** nginx takes those methods for safe to repeat.
- **Fix.** The supplied file gives each such request an `Idempotency-Key` if it has none.
- **Test.** `BalancerFilesTest.nginxAppliesNoWriteTwice`
- **Notes.** `proxy_next_upstream off` was rejected: a rolling restart would then fail requests.
- **Its script cannot tell any more.** It sends a DELETE with no length, which a gateway [refuses behind a proxy](proxied-delete-drops-whole-graph.md). With `Content-Length: 0` added, it holds.
  Its head has only `Host` and `Authorization`. Node.js 20 sends just that head before a body if `Connection` is removed, as a proxy in front may do too. nginx passes on the same bytes for both, so either both drop the graph or neither.
  Refusing only a DELETE with a `Content-Type` would satisfy both scripts, and let Node's plain `request.end(triple)` drop a graph again.
