# A `--no-copy` store's data lay on a gateway's disk during a request

Status: fixed

- **Found by** a reader of the manual, whose pages contradicted each other.
- **How it showed.** A large load's segments, a patch's sorted rows, a spilled sort and an unread answer lay readable in the gateway's scratch folder until their request ended, or after a crash.
- **Cause.** Spilling does not know whose data it holds, and seven classes each opened their own scratch files.
- **Fix.** They all use `RandomFile`, which encrypts every temporary file and every file in a load's folder, for all stores alike. The key is only in the process's memory. Each file begins with its own nonce, since segments get second names by links. Refusing to spill would have refused ordinary loads. `SpillingLongs` holds only hashes, as other nodes do, and stays plain. It costs one pass of AES for each write and read of scratch.
- **Test.** `ConcealedNamesTest.aLoadLeavesNothingReadableOnItsGatewaysDisk` and `RandomFileTest`. The first replaces an expected failure that asked for no file at all, which no large load can meet. It now reads every file of the load.
