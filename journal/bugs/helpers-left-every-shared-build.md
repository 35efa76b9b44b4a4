# Helpers left a shared build at the first table that ended

Status: fixed

- **Found by** the logs of a run on 48 machines, in which all 15 helpers left every build with "malformed data". The copies were right, but their builders wrote nearly all tables alone.
- **Cause.** A table's last slice ends at the greatest int, which the decoder of its request refused. The builder does a failed task itself, so no test noticed.
- **Fix.** That bound is read as a long.
- **Test.** `SharedBuildTest` now requires that a sound helper answers every task.
