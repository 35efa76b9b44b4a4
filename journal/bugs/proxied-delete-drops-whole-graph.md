# Behind a balancer, a DELETE whose body had no length dropped the whole graph

Status: fixed

- **Cause.** The [guard](delete-with-unframed-body-drops-graph.md) looked for stray bytes, which a proxy does not pass on.
- **Fix.** A DELETE with no length is refused if it has a `Content-Type` or a `Content-Encoding`, and nginx passes its `Expect` on. Of 38 kinds of request, sent to a gateway and through both balancers, two that a gateway refuses still get through: an empty `Idempotency-Key`, which nginx drops, and a body with both a length and chunks, which HAProxy reads as chunks.
- **A body with no header.** Of Node's `http` and `fetch`, curl, Python's `urllib` and `http.client`, and Java's two clients, only the first sends one, and only it sends neither `User-Agent` nor `Accept-Encoding`. The first fix refused only heads as bare as that, but a program that adds its own `User-Agent` looks just like Jena. No fingerprint can tell them apart, so now every proxied DELETE of a graph needs a length.
- **nginx cannot help.** It sees the same head, and reads the body as the next request. If its file added `Content-Length: 0`, the graph would be dropped again.
- **Test.** `UnframedBodiesTest`, `BalancerFilesTest`
