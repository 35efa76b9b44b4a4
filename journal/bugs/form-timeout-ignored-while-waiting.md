# A form's `timeout` was ignored while its text waited for memory

Status: fixed

- **Found by** the work on other fixes, from the code.
- **How it showed.** With the gateway's memory spent, a form with `timeout=1` had no answer after 20 s. It would have waited for 300 s, and so would one that allowed an hour.
- **Cause.** The wait comes before the form is decoded, and looked only at the URL.
- **Fix.** A form that must wait is skimmed for that field where it lies, in memory or on disk. Cost: one more pass over such a form.
- **Test.** `TextMemoryTest.aFormWaitsForNoLongerThanItsOwnTimeout`
