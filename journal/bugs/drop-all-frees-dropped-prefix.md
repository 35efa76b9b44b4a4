# `DROP ALL` gave up a dropped store's prefixes

Status: fixed

- **Found by** reading the code.
- **How it showed.** After `drop-store` and `DROP ALL`, a graph under that store's prefix was written to the default store. The manual reserves a dropped store's names.
- **Cause.** The write emptied every store that had a prefix, dropped or not.
- **Fix.** A write does not empty a dropped store.
- **Test.** `StoreLifeTest.aDroppedStoreKeepsItsPrefixesThroughDropAll`. It failed before the fix.
