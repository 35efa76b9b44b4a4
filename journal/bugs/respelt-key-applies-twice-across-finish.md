# A respelt key applied twice across the end of an upgrade

Status: fixed

- **Found by** a tester of [the fix for spellings of a UUID](uuid-spellings-are-undated.md), which caused it. It was never released.
- **How it showed.** A load with a quoted key stalled at level 3. Its retry was acknowledged at level 4, and then the first try applied too.
- **Cause.** A gateway chose the key's spelling by the level at which the request began. A try from level 3 never asked for the standard one.
- **Fix.** Every try asks for both. The date of a spelling that 0.6.0 takes for undated has a mark of its own, which the ledger reads from level 4.
- **Test.** `DatedKeysTest.triesOnEitherSideOfLevelFourApplyOnceInEitherOrder`
- **Notes.** By reading, a key in braces or without hyphens that was first used at level 4 is not found by a cluster at level 3 into which a backup has brought it, until that cluster's upgrade is finished.
