# A redirect to `?release=2` fetched another document

Status: fixed

- **Found by** an independent test of loading.
- **How it showed.** The last segment of the path was lost.
- **Cause.** `java.net.URI` resolves by RFC 2396.
- **Fix.** `References` resolves by RFC 3986.
- **Test.** `FetcherTest.aRedirectToAQueryStringKeepsThePath`
