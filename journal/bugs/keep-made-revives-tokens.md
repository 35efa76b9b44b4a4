# `--keep-made` undid a concurrent revocation

Status: fixed

- **Found by** an independent test of access rights.
- **How it showed.** Two revocations of one token both gave 200, and the tokens that it had made still worked.
- **Cause.** `keep-made` wrote the token's entry again, after the other request had removed it.
- **Fix.** An entry is written once. `keep-made` sets a mark under another key. The sibling, two tokens made at once under one name, also showed: each maker now looks for a namesake afterwards and steps back.
- **Test.** `EndedAccessTest.keepingWhatATokenMadeDoesNotUndoItsFullRevocation` and `ofTwoTokensOrderedAtOnceUnderOneNameOneIsMade`
- **Notes.** A compare-and-set in the ledger would have needed a new command. The limit on settings doubled to leave room for the marks. Making a token takes one more snapshot.
- **Siblings,** tried later on a real cluster. Of two tokens ordered at once under one name, one was made in each of 20 rounds.
