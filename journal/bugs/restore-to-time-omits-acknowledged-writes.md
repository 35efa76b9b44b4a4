# A restore to a time lacked that second's earlier writes

Status: fixed

- **Found by** reading the code, and shown by tests of the operator's tools.
- **How it showed.** After 132,000 later writes and a nightly backup, `restore --to` had 1 of 13 writes.
- **Cause.** The ledger keeps only the last time of each second for old versions, and a restore took those for exact.
- **Fix.** A time inside a second whose writes may have been rounded is refused, and the error names the two whole seconds, which are exact.
- **Test.** `SavedVersionTest`.
- **Not chosen.** Keeping every time: a week at 250 writes a second is 150 million of them, in each member's memory.
- **Cost.** The stream does not mark rounded times, so some exact ones that far back are refused too.
