# Behind HAProxy 2.6 a broken answer looked whole over HTTP/2

Status: fixed

- **Found by** an independent test of the balancers.
- **How it showed.** curl exited with 0 after a part of the rows.
- **Cause.** That release turns the gateway's reset into a clean end of the stream.
- **Fix.** The supplied file speaks HTTP/1.1 alone.
- **Test.** `BalancerFilesTest.haproxySpeaksNoHttp2InWhichABrokenAnswerCouldLookWhole`
