# Commands side by side gave two nodes one name

Status: fixed

- **Found by** an independent test of the fixes to access and to the commands.
- **How it showed.** Six `add-node` commands succeeded, and three or four nodes were added. A drain that had waited for its turn did not know the nodes of the one before.
- **Cause.** The name was chosen, and the configuration read, before the lock was taken.
- **Fix.** Both happen under the lock.
- **Test.** `OperatorCommandsTest.commandsSideBySideAddANodeEach`
- **Notes.** The waiting drain was checked with a script outside the suite alone.
