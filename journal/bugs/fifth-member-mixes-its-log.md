# A fifth member mixed its log with one that four had begun without it

Status: fixed

- **Found by** reading the code.
- **How it showed.** Four of five members were wiped or put back, and started without the fifth. When that returned, it held another state than theirs, or never joined, and a rebuild could hang.
- **Cause.** Both logs had one name, and the same terms and indexes for other entries.
- **Fix.** A member says in which era its log ends. One that has missed a cold start sets its log aside before it takes any entry, and an operator's command keeps only the logs of the best one's era.
- **Test.** `LedgerFaultsTest.aFifthMemberDoesNotMixItsLogWithOneThatFourBeganWithoutIt`. All six cases failed before the fix.
- **Notes.** A first attempt compared eras once the member had caught up; in two cases it never did. Cost: of five members, one that starts after the others have resumed copies their state. Not covered: the fifth arriving between the others' election and their first entry being applied.
