# A large form that had to wait was refused, for a failure of a sound disk

Status: fixed

- **Cause.** Reading it for its `timeout` closed, and so deleted, its spool's file.
- **Fix.** Only the spool closes that.
- **Test.** `TextMemoryTest`
