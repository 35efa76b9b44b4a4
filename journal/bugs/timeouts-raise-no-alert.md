# No alert fired while half of all queries timed out

Status: fixed

- **Cause.** Only successes are timed, and no rule read most failures. `VersionWentBack` looked back only ten minutes.
- **Fix.** Two rules for the shares of failures, and a look back of a week.
- **Test.** `alerts-test.yml`
