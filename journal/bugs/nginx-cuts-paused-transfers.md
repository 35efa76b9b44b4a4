# Balancers had tighter limits than gateways

Status: fixed

- **Cause.** nginx kept its default of a minute for a stalled client, and HAProxy's buffer had 128 KiB.
- **Fix.** The files have five minutes, and room for a URL of 1 MiB.
- **Test.** `BalancerFilesTest`
