# A gateway that started while the provider was down refused its users

Status: fixed

- **Found by** an independent test of access rights.
- **How it showed.** Good tokens got 503 seconds into an outage.
- **Cause.** Keys were fetched at the first sign-in, and kept in that process alone.
- **Fix.** Gateways fetch them every five minutes, whether or not anyone signs in, and keep them in the ledger's settings.
- **Test.** `EndedAccessTest.aNewGatewayHasTheKeysOfAProviderThatIsDown`
- **Notes.** Cost: a cluster with sign-on gains a version every five minutes. Keys that pass the 16,384 characters of a setting are kept only in memory.
- **Siblings,** tried later on a real cluster. A gateway that had no sign-in before the outage takes a good token.
