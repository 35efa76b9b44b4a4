# Two rebuilds that share no store may disagree

Status: fixed

- **Found by** [the aimed workload](rebuilds-with-waivers-spoil-unacknowledged-writes.md), in simulation.
- **How it shows.** The ledger is rebuilt from some stores with the others waived, lost, and rebuilt from only those others. One drops an unacknowledged write and the other keeps its key, so a repeat is acknowledged and not applied. In one seed the two also gave out the same versions.
- **Cause.** No node takes part in both, so neither can know of the other.
- **Tried.** A rebuild drops the keys that lie in a gap which is newer than their table. Doing so for older gaps would also drop the keys of renumbered writes, which were acknowledged. The versions cannot be kept apart without a node in common.
- **Fix.** A key is in the same log as its write, and histories are never merged.
- **Test.** `LossScenesTest.aKeyGoesWithItsWriteThoughTwoForcedStartsShareNoStore`.
