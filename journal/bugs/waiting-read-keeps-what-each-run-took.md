# A waiting read kept the headers and the memory of each run

Status: fixed

- **Found by** a tester of waiting reads, with a browser's `Accept-Encoding`.
- **How it showed.** Four reads of a long answer booked a mebibyte more with each run, until the gateway refused everybody. Their heads gained a `Vary` line each time, until Python could not read them.
- **Cause.** Nothing owned one run of a request. Each part had to be taken back by name, and the compressor's holding and that header were forgotten.
- **Fix.** A `RunScope` notes the headers and the holdings at the start of a run, and returns to them. Waiting reads and requests that begin again for lack of memory both use it, and the parser's own marks are gone. A wait for another server outlives a try, so it now closes its holding itself.
- **Cost.** Each request copies its few headers once.
- **Test.** `ConditionalReadsTest.aLaterRunHasTheHeadersAndTheMemoryOfTheFirst`.
