# A drain that was run again left two voters

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** Another drain had made the first one's target a voter. The second run took it for its own, and exited with 0.
- **Cause.** The note named the target, but not who made it vote. It was a regression from [an earlier fix](drain-run-again-leaves-extra-voter.md). After a split, the note was not found, which left one voter too many.
- **Fix.** The drain notes the vote before it asks for it, and a shard inherits its parent's note.
- **Test.** `OperatorCommandsTest.aDrainThatIsRunAgainCountsNoVoterThatAnotherDrainMade`, `aDrainThatWasInterruptedEndsWithAsManyVotersAsItBeganWith`
