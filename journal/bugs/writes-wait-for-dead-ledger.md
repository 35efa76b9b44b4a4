# Without the ledger's majority, a write waited twelve seconds

Status: fixed

- **Found by** an independent test of writes.
- **How it showed.** A 503 after 12.6 s, where the manual says about four.
- **Cause.** The commit had six seconds, and then its abort had six more.
- **Fix.** A command that has waited 1.5 s has a snapshot taken, and is given up if that fails. A small write then does not wait for its abort, and a load repeats it for its minute. The script's write fails after 3.6 s.
- **Test.** `LeaderReachTest.aCommandIsGivenUpAsSoonAsNoMajorityAnswers`
- **Notes.** A shorter limit for all commands was rejected, since slow elections need the six seconds. Cost: an outage of 4 to 12 s now ends the writes under way, often as `WRITE_OUTCOME_UNKNOWN`.
