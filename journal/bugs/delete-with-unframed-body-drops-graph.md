# A DELETE whose body had no length dropped the whole graph

Status: fixed

- **Found by** the work on other fixes, from a lead about chunked bodies. Those were already refused.
- **How it showed.** Node.js 20's `http.request` with the method DELETE and a file of one triple got 200, and the whole graph was gone. The same request with a length gets 400.
- **Cause.** For a DELETE, Node.js writes the body with neither `Content-Length` nor chunks. By RFC 9112 that request has no body, so the guard against a DELETE with one passed it.
- **Fix.** A DELETE of a graph with no length waits 10 ms, and gets 400 if it is followed by bytes that are no request, or if it has `Expect: 100-continue`. Refusing by `Content-Type` alone was rejected, since clients send that header with no body too. A body that comes later than the wait, or that a proxy has cut off, cannot be told from none. Cost: those 10 ms, and a pipelined DELETE is refused if the next request stalls for a second in the middle of a line.
- **Test.** `UnframedBodiesTest`
