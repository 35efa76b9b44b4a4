# A replica on an empty folder vouched for an old ledger

Status: fixed

- **Found by** an independent test of the ledger.
- **How it showed.** An old ledger started on the word of an empty and a lagging voter, and gave the versions of two acknowledged writes to new ones.
- **Cause.** Any voter that was not ahead counted as confirming.
- **Fix.** A folder that begins empty, or after damage, has the file `filling` until it has caught up. It then counts only if every voter has answered.
- **Test.** `RollCallTest.aFolderThatIsStillFillingCountsOnlyIfEveryVoterHasAnswered`. It failed with the rule taken out.
- **Notes.** A voter put back from an old copy cannot know that. With a second one lagging and the third down, the old ledger still starts: two of three voters have then failed. Waiting for all voters would stop every cold start with one node down, so that was not done.
