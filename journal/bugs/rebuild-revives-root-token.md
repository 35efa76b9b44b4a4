# A rebuild revived a revoked root token

Status: fixed

- **Found by** an independent test of access.
- **How it showed.** The replaced and revoked root token worked again.
- **Cause.** The rebuild ended only the token in the operator's folder.
- **Fix.** Revocations of root tokens are in the dossiers and outlive a rebuild. The command also ends the root token of every gateway that answers, and names those that do not.
- **Test.** `LostHistoryTest.aRevokedRootTokenStaysSoThroughARebuild`. It failed on the code before the fix.
- **Notes.** The new token is also kept in a file until it is printed, since a killed command left no working token. `RebuildTokensTest` checks that, and that the next rebuild makes another.
