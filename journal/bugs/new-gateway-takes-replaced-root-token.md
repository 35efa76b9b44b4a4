# A new gateway took a root token that had been replaced

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** The former token read data through a gateway from `add-gateway`.
- **Cause.** The command copied the operator's `admin.token`, which the manual had not said to change.
- **Fix.** It first tries that token on a running gateway. Unless one takes it, the new gateway gets a new one, and the operator is told.
- **Test.** `OperatorCommandsTest.aNewGatewayDoesNotGetARootTokenThatWasReplaced`
- **Notes.** Revoking the former token when a gateway starts with another was rejected: one wrong file would end the real token. The first fix copied the file if no gateway answered. An independent test of that fix read data with the former token, so now it is not copied then either.
