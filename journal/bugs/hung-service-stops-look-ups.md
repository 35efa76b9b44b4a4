# A SERVICE endpoint that hung stopped every other client's queries

Status: fixed

- **Found by** an independent test of the record of requests. Release 0.2.0 has it too.
- **How it showed.** One client sent 30 queries a second to an endpoint that never answered. After 20 s all of another's look-ups got 429. Updates did the same to inserts.
- **Cause.** A request kept its place in its lane while it waited for the endpoint.
- **Siblings.** `LOAD`, a JSON-LD file's remote context, and a forwarded query, which kept a place on two gateways.
- **Fix.** A wait of over 100 ms for another server stands aside (`OutsideWaits`). Such requests are bounded by [a share of memory](hung-service-kills-gateway.md) for each client and server, past which only they get 429. An upload that waits for a context leaves its lane, as it does for a dead store. A query with `SERVICE` is not forwarded.
- **Test.** `HungServerTest`. No test covers the rule on forwarding.
- **Cost.** A query with `SERVICE` reads from replicas what its own gateway's copy lacks.
