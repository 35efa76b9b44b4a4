# A load waited for serving copies past its timeout

Status: fixed

- **Found by** tracing the slowest requests of `OutlastedFeedTest`. With one node cut off, a load of half a second now and then took 4.7 s, of the 10 that it may.
- **How it showed.** With one replica of three paused, loads with `timeout=4` were answered after up to 4.9 s, and those with `timeout=1` after up to 3.9 s. With the fix the slowest of twelve such took 0.6 s.
- **Cause.** Before it commits, a load lets the gateways merge it into their copies, and waited at least 10 s for that, whatever its `timeout`. A copy fetches the files from any replica, and gives up a silent one only after 5 s.
- **Fix.** It waits for at most a third of the time that it has left. A copy that is not ready by then fetches the load after the commit, as before.
- **Test.** `LoadBesideCopiesTest`, `LoadNoticesTest`
- **Cost.** After a load with a short `timeout`, queries on its predicates may go to the stores for a moment. The default `timeout` is not affected.
