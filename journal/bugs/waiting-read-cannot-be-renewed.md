# A waiting read could not be renewed or cancelled

Status: fixed

- **Found by** a tester of access.
- **How it showed.** It ended with 401 at its first token's end, though it was renewed in time.
- **Cause.** It was listed only during its runs, and each run took a new term from the old header.
- **Fix.** Its first call stays listed, in the state `watching`. Each run shares its caller, term and id.
- **Test.** `RenewalTest`, `EndpointsTest.aReadThatWaitsIsListedOnceAndCanBeCancelled`
- **Notes.** They are listed last, or thousands of panels would hide the queries that run.
