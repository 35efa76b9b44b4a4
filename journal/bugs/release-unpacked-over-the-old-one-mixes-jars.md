# A release that was unpacked over the last ran a mix of their jars

Status: fixed

- **Found by** tests of operators' tools.
- **How it showed.** `--version` said 0.5.0, and the node stopped at its start.
- **Cause.** The class path was all of `lib`, and jars' names have their versions.
- **Fix.** Each release has its own folder under `lib`, so going back to 0.4.0 in place works too.
- **Test.** `LauncherTest.jarsOfAReleaseThatItWasUnpackedOverAreNotRun`.
