# nginx waited a week for a paused gateway

Status: fixed

- **Found by** a tester of balancers.
- **How it showed.** A query with no `timeout` that had reached a paused gateway was never passed to another.
- **Cause.** nginx tries no regular expression of a `map` on an empty value, so such a query got the limit of a load. Named queries were not listed at all. The reverse showed on reading: a read with `timeout=5` and `Prefer: wait=200` was cut off after 15 s.
- **Fix.** The map has an entry for the empty value and one for `/api`. A read that waits gets four minutes on top of the usual five.
- **Test.** `BalancerFilesTest.nginxBearsSilenceForAsLongAsARequestMayTake`, which has nginx say which limit it chose.
