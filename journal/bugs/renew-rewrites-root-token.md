# `renew` put a replaced root token back

Status: fixed

- **Found by** an independent test of the fixes to access, by reading.
- **How it showed.** After `cluster renew` or `set --balancer`, `nodes/NAME/admin.token` held the operator's former token again.
- **Cause.** Renewing wrote all of a node's files.
- **Fix.** It writes the key and the certificate alone.
- **Test.** `OperatorCommandsTest.newCertificatesLeaveAGatewaysRootTokenAlone`
