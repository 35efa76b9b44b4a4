# A load that never committed kept a worn copy in service

Status: fixed

- **Found by** `SearchDifferentialTest` in CI, which took five minutes longer than usual. One of its text indexes had meanwhile been dropped, for many writes and no searches.
- **Cause.** A copy takes a load in before it commits, and keeps it for five minutes. So that a slow commit would not start a rebuild, all wear since the oldest such load was left out. That was harmless while failed loads were rare. But a replacement now tries to commit only its difference, and each try that meets another write leaves such a load.
- **Fix.** `StagedLoads` leaves out only the wear that those loads themselves brought. A successor still waits 10 s for them before it takes over.
- **Test.** `ServingCopiesTest.aLoadThatNeverCommitsDoesNotHideTheWearOfLaterOnes`.
