# `cluster set --no-copy` took a misspelt store

Status: fixed

- **Found by** an independent test of access rights.
- **How it showed.** The command exited with 0, and the store that was meant was copied.
- **Cause.** Only `up` and `init` checked the names.
- **Fix.** All three use one check.
- **Test.** `CommandLineTest.mistakesGetOneLineThatNamesTheCause`
