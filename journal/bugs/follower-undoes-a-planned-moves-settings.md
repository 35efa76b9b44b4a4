# A follower undid the settings that a planned move had fetched

Status: fixed

- **Found by** a tester of [the fix before it](standby-compares-with-its-followers-memory.md), which had caused it.
- **How it showed.** The backup was behind the primary. `promote` exited 0, but a new named query was missing, and a removed source was back.
- **Cause.** Until the move's data had committed, the follower saw a standby that differed from its backup, and put the older settings back. The move compared again afterwards, but skipped that because it remembered the digest from before its own changes.
- **Fix.** Whoever gives settings first notes their version in the standby, and one that finds a later version gives none. A comparison is remembered only if it has changed nothing. That alone would have left a time in which `--no-copy` was off and the data came, and in which a dying `promote` left older settings than data.
- **Wrong guess.** The first test had a follower beside the move, but its data was so small that the move was over between two of the follower's rounds.
- **Tests.** `TravellingSettingsTest.aFollowerLeavesTheSettingsThatAPlannedMoveHasGivenBeforeItsData` and `aPlannedMoveGivesAgainWhatWasUndoneBeforeItsDataCame`.
