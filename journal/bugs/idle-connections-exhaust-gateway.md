# About a thousand idle connections exhausted a gateway's heap

Status: fixed

- **Found by** an independent test of the HTTP interface.
- **How it showed.** 1,018 keep-alive connections that had each sent a URL of 600 KB ran a gateway out of memory.
- **Cause.** Netty's decoder keeps a buffer as large as its longest line until the connection closes.
- **Fix.** `ConnectionMemory` charges each connection, that buffer, and what waits to be decoded, handled or sent. Once such buffers take a sixteenth of the heap, a request with a long head gets `Connection: close`.
  Requests that wait in a pipeline are bounded in bytes, and an upload is read less far ahead while memory is short.
- **Test.** `GatewayMemoryTest.idleConnectionsDoNotKeepTheirLongUrls`.
- **Cost.** A small heap takes fewer than 50,000 connections: they may have a third of it, at 3 KiB each, or 12 KiB with TLS. Those two sizes are estimates.
