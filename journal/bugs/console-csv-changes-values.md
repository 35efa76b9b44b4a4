# The console's only CSV changed values unannounced

Status: fixed

- **Found by** an independent test of the console.
- **How it showed.** `-5-HT antagonist` was saved with an apostrophe before it.
- **Cause.** The button asks for the format that is safe in a spreadsheet.
- **Fix.** The page says so, and offers an exact CSV beside it.
- **Test.** `ConsoleTest.theGuardedCsvSaysWhatItChangesAndAnotherIsExact`
