# Restoring store by store failed, since the first claimed the second's graph

Status: fixed

Found by an independent test. The second `restore --store` got a `CONFLICT`.

**Cause.** Only a whole restore listed names before prefixes were claimed.

**Fix.** `restore --store` first lists the store's own names, and those that other stores have under its prefixes.

**Test.** `GraphHomesTest.storesAreRestoredOneByOneWithTheirPrefixes`.
