# Two restores at once could lose a `--no-copy` store

Status: fixed

- **Found by** reading the code.
- **How it showed.** In a test that lets one request overtake another, only the later store was listed. Graph bases were lost in the same way.
- **Cause.** Each request rewrote the whole list from its own snapshot, with no guard.
- **Fix.** `SettingWriter` guards the setting itself, and works the value out again.
- **Test.** `EndpointsTest.twoRestoresAtOnceEachKeepTheirNoCopyStoreAndGraphBase`
