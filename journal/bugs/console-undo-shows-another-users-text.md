# Undo showed another user's text

Status: fixed

- **Found by** tests of the fixes for plain use.
- **How it showed.** Ctrl+Z after a change of token brought it back.
- **Cause.** The editor kept its history.
- **Fix.** A change of user clears it.
- **Test.** `ConsoleUpdatesTest.onlyItsUserSeesOrSettlesAnUpdate`.
