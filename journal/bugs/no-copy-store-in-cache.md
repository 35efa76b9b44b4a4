# Gateways cached a `--no-copy` store's data

Status: fixed

- **Found by** an independent test of access rights.
- **How it showed.** With the store dead, the cache still answered.
- **Cause.** The result cache did not know of the setting.
- **Fix.** A run notes which stores it asked, and its result is not kept if one of them may not be copied.
- **Test.** `EndedAccessTest.aStoreThatMayNotBeCopiedIsNotCachedEither`
- **Notes.** Cost: queries that ask such a store always run.
