# Loads of long literals killed a gateway with many cores

Status: fixed

- **Found by** repeating the suite on busy cores.
- **How it showed.** In `GatewayMemoryTest.loadsOfLongLiteralsAtOnceAreTakenOrRefusedAndTheirRowsStream` the gateway of 320 MB died during the four loads at once. That was 1 run of 21, and its log went with the test's folder.
- **Cause.** A load has a parser for every two cores, up to eight. Each held its first statement whatever its size, in case the load stayed small, and charged it to no account. So four loads could hide 32 literals of 10 MB. Mostly one parser takes turn after turn, which made it rare.
  With comments between the literals, so that the parsers alternate, two loads ran the gateway out of heap at the first try. That the one death had this cause is an inference.
- **Fix.** A statement counts towards the parser's 512 KiB before it is held. Tests now keep their nodes' logs.
- **Wrong guess.** G1's large regions, and `LineReader`'s blocks. 39 repeats with various heaps and regions all passed.
- **Test.** `ManyParsersTest`
