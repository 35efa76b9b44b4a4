# Overlapping first writes to one path, in two spellings, made two graphs

Status: fixed

- **Found by** an independent test of clients and connectors.
- **How it showed.** POSTs to `/data/caf%c3%a9` and `/data/caf%C3%A9` both got 201. A GET then lacked the other one's triples, and after a DELETE the address still answered. 20 of 20 pairs.
- **Cause.** The name was chosen before the body was read, and the absence of the other spellings was no read of the write.
- **Fix.** A write that makes its graph also reads that the other spellings do not exist, and the ledger checks that. The loser gets `WRITE_NOT_APPLIED`, as after other conflicts: its statements, with their relative IRIs, were read under the name that lost. Giving every new graph the normal form would need no refusal, but [took graphs out of their stores](escaped-path-leaves-its-store.md), and renames what programs for 0.2.0 make.
- **Test.** `GraphStoreTest.firstWritesThatOverlapInTwoSpellingsMakeOneGraph`
