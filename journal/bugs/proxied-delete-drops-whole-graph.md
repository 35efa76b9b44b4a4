# Behind a balancer, a DELETE whose body had no length dropped the whole graph

Status: fixed

- **Cause.** The [guard](delete-with-unframed-body-drops-graph.md) looked for stray bytes, which a proxy does not pass on.
- **Fix.** A DELETE with no length is refused if it has a `Content-Type` or a `Content-Encoding`, and nginx passes its `Expect` on. Of 38 kinds of request, sent to a gateway and through both balancers, three that a gateway refuses still get through: a DELETE's body with no header at all, which leaves no trace; an empty `Idempotency-Key`, which nginx drops; and a body with both a length and chunks, which HAProxy reads as chunks.
- **Test.** `UnframedBodiesTest`, `BalancerFilesTest`
