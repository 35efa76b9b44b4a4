# A provider that hung stopped every sign-in

Status: fixed

- **Found by** a reading of the access code.
- **How it showed.** While the provider trickled its answer, a user whose key was known got no reply for 30 s, the test's limit.
- **Cause.** Keys were fetched under the lock that every sign-in takes, on one of two threads, with a limit on each read but none on the whole.
- **Fix.** One fetch runs in the background, for six seconds at most. Only a token that fits no known key waits for it, and holds no thread. Keys are fetched half a minute before they are too old, and parsed once.
- **Test.** `EndedAccessTest.aProviderThatHangsHoldsUpNoUserWhoseKeyIsKnown`
- **Notes.** The first attempt let a gateway's own fresh keys always win, and so lost a key that another had fetched just before an outage. An existing test showed it.
