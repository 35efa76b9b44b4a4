# The alerts overlooked named queries

Status: fixed

- **Found by** a tester of named queries.
- **How it showed.** Calls of `/api/NAME` could all fail or be slow, and no alert fired.
- **Cause.** They have the label `route="api"`, which the rules and the dashboard did not select.
- **Fix.** Both select it.
- **Test.** `alerts-test.yml`, which `OperationsTest.alertsFireInPrometheus` runs.
