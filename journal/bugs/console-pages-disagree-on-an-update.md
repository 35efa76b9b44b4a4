# The console applied an update again after another page had settled it

Status: fixed

- **Found by** tests of the console.
- **How it showed.** An update applied twice, with no question, after it was run again on another gateway, after another tab had warned of it, or after the token was changed while it ran. Find out in a second tab also cancelled an update that was running well.
- **Cause.** What became of an update was known only to the page that learned it. A second try had an unrelated key, and the one record was deleted once anyone had seen the outcome.
- **Fix.** The keys of [later tries follow from the first](../lost-answers.md#tries-from-several-pages), so the cluster can tell any page of all of them. An applied update's record stops one Run in each tab that was open, and keeps an outcome until its user returns. Find out first asks the other tabs and `/queries/all` whether the update is running.
- **Test.** `ConsoleUpdatesTest`, from `anUpdateThatWasRunAgainAtAnotherGatewayIsKnownAtTheFirst` to `findOutDoesNotCancelARunningUpdateThatNoTabHereWaitsFor`.
