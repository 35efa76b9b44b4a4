# A remote path search no longer got its start

Status: fixed

- **Found by** a tester of the fixes to answers.
- **How it showed.** A search inside `SERVICE` whose source was bound by the local query got 502, or no paths under `SILENT`. It was never released.
- **Cause.** [The fix for steered searches](values-steer-a-remote-search.md) sent no value before any path search.
- **Fix.** If the body gives a search neither end, its ends are arguments, as a text search's words are (`OpenEnds`).
- **A first fix** took any second mention of an end for giving it, so a label after the search brought the 502 back. A second tester found that. Only a constant, or a required pattern before the search, now gives an end.
- **Test.** `ServiceAsOneCallTest.aPathSearchGetsAnEndOnlyIfItsBodyGivesNone`
