# An endpoint whose count was cut too was believed

Status: fixed

- **Found by** following a tester's lead.
- **How it showed.** A mock that stopped counting at 100 of 130 triples had those 100 committed.
- **Cause.** Reading ended at the count.
- **Fix.** After pages, or a count that is a multiple of 100, the endpoint is asked for a row past it. Requests also say `Cache-Control: no-cache`, so that a proxy does not give an old dump.
- **Test.** `WholeSourcesTest.aCountThatIsCutTooIsNotBelieved`
- **A lead that was none.** A commit with an unknown outcome was held back until a later refresh had found no change. The ledger refused it as given up, so a fence that had been written for it was taken out.
