# After a kill, HAProxy closed two connections with no 502

Status: open

- **Found by** `BalancersTest`, once in a full run.
- **How it showed.** Of six requests in flight at a gateway's kill, four got 502 and two a closed connection. The client called their outcome unknown.
- **Cause.** Not traced. The inner hop of `haproxy.cfg` is meant to turn such a close into 502. `on-marked-down shutdown-sessions` and reuse of that hop's connections are the suspects.
- **What was tried.** Nothing yet; the test is unchanged.
- **Test.** `BalancersTest.aRollingRestartFailsNoRequestAndAKillOnlyThoseInFlight` shows it only now and then.
