# Keepers in a sibling history vouched for a waived store

Status: fixed

- **Found by** a second reading of the simulation's rules. No scene had it.
- **How it showed.** Two forced starts each waived a store. A wiped keeper of it was refilled in the first, for another store's sake. When the operator chose the second, that keeper and one that lagged let the store rejoin without an acknowledged write.
- **Cause.** A keeper counted as being from before the waiver if its history's name was lower. A sibling's can be.
- **Fix.** Its history must also be one that the running log descends from.
- **Test.** `ForcedStartScenesTest.norDoThoseThatCameOverToASiblingHistory`. At first it passed without the fix, since the random names fell the other way. It now orders them, and failed.
- **Two more rules were only argued,** and were left as they are. A forced start that never had a leader is forgotten: it has executed nothing, and two scenes have it. A fenced store counts in quorums: a fence stops its shards, while its keepers count only once they have caught up, like any others. `aFenceOutlivesASalvageThatIsItselfLeftBehind` starts from such a store alone.
