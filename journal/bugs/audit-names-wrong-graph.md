# The audit line of a large write named the wrong graph

Status: fixed

- **Found by** an independent test of access rights.
- **How it showed.** A large load was recorded under the default graph, and a large update under none.
- **Cause.** Quads that went to a bulk load were not looked at.
- **Fix.** Both note their graphs as the quads pass.
- **Test.** `EndedAccessTest.anAcknowledgedWriteIsAlreadyAuditedUnderItsOwnGraphs`
