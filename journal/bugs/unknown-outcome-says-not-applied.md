# One message said both "not applied" and "may have been applied"

Status: fixed

- **Found by** tests of the console.
- **How it showed.** With nodes down, an update's error had both, and so did the notice after Find out.
- **Cause.** The outcome was rightly unknown, but the message quoted the failure of the last try, which began with "the write was not applied". A rerun of an update that was in doubt did the same.
- **Fix.** Those words are written in one place, and `Exchange.fail` leaves them out whenever the outcome is unknown.
- **Test.** `WriteOutcomesTest.aMessageSaysNotAppliedOnlyIfTheOutcomeDoes`
