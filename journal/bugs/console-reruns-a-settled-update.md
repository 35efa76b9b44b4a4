# The console kept the failure of a settled update, and ran it again

Status: fixed

- **Found by** tests of the console.
- **How it showed.** After Find out said "applied", the failure stayed under the editor, and Run applied the update twice.
- **Cause.** Settling deleted the only record of it.
- **Fix.** The record stays, without its text, until it has stopped one Run. The failure goes in every tab.
- **Test.** `ConsoleUpdatesTest.anUpdateThatIsFoundToBeAppliedLosesItsFailureAndIsNotRunAgainUnasked`.
