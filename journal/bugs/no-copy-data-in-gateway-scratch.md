# A `--no-copy` store's data lies on a gateway's disk during a request

Status: open

- **Found by** a reader of the manual, whose pages contradict each other.
- **How it showed.** A large load's segments, a patch's sorted rows, a spilled sort and an unread answer go to the gateway's scratch folder until their request ends.
- **Cause.** Spilling does not know whose data it holds.
- **What was tried.** Nothing is built. Refusing to spill would refuse ordinary loads. The remedy is to encrypt scratch files with a key that lives in memory. That needs one class for the five kinds of file, and a segment builder that does not map its output.
- **Test.** `ConcealedNamesTest.aLoadLeavesNoSegmentOnItsGatewaysDisk`, expected to fail.
