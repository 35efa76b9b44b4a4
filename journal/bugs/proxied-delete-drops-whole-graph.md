# Behind a balancer, a DELETE whose body had no length dropped the whole graph

Status: partly fixed

- **Cause.** The [guard](delete-with-unframed-body-drops-graph.md) looked for stray bytes, which a proxy does not pass on.
- **Fix.** A DELETE with no length is refused if it has a `Content-Type` or a `Content-Encoding`, and nginx passes its `Expect` on. Of 38 kinds of request, sent to a gateway and through both balancers, three that a gateway refuses still get through: a DELETE's body with no header of its own; an empty `Idempotency-Key`, which nginx drops; and a body with both a length and chunks, which HAProxy reads as chunks.
- **A body with no header.** Of Node's `http` and `fetch`, curl, Python's `urllib` and `http.client`, and Java's two clients, only the first sends one, and only it sends neither `User-Agent` nor `Accept-Encoding`. So a DELETE with neither, no length, and the `Connection` that Node always adds is refused. nginx passes that on as `X-Forwarded-Connection`, so a plain DELETE with no such header gets through. HAProxy hides it from its own rules, and there both are refused. Open: a program that adds one of those looks just like Jena.
- **Test.** `UnframedBodiesTest`, `BalancerFilesTest`
