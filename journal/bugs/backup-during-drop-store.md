# A backup that overlapped `drop-store` restored that store's graphs into the default store

Status: fixed

Found by an independent test of the operator's tools. Backup and restore both succeeded.

**Cause.** The list of stores was taken after the data, and nothing noticed that a store had left it.

**Fix.** `/stores` gives the version of the last drop, and a backup that is older starts again. A restore refuses a graph that its manifest lacks, until the operator gives it a home.

**Test.** `GraphHomesTest.aBackupStartsAgainIfAStoreIsDroppedWhileItsDataIsOnTheWay`.
