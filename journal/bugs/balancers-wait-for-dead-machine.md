# Balancers waited a week for a machine that had died

Status: fixed

- **Cause.** Their files left deadlines to the gateway.
- **Fix.** TCP keep-alives. HAProxy's `on-marked-down shutdown-sessions` was rejected on paper, since a gateway fails its checks while it lets requests finish. So a paused gateway's requests still wait.
- **Test.** `BalancerFilesTest`
