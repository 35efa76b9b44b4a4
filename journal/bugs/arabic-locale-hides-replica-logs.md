# In a locale with its own digits, replicas overlooked their logs

Status: fixed

- **Found by** tests of operations.
- **How it showed.** Under `ar_EG`, restarted replicas stayed at `catching up`, and a gateway did not start.
- **Cause.** `String.formatted` writes numbers in the default locale's digits, also in file names and queries.
- **Fix.** Both entry points set the root locale. That also holds if an operator passes `-Duser.language`, which would outrank a line in `jvm.options`. Logs with any digits are read, in the order of their numbers.
- **Test.** `RecoveryTest.logsThatWereNamedInALocalesOwnDigitsAreRead`. The pods of `KubernetesTest` run in that locale.
