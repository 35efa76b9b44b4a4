# A keyed repeat applied twice once its key had been forgotten

Status: fixed for dated keys, and open for others (`ExpiredKeysTest.noKeyIsEverForgotten`)

- **Found by** a review of the ledger's limits.
- **How it shows.** The ledger kept 250,000 keys, or a million young ones. A repeat after that was a new write.
- **What was done.** From level 2, an expired key leaves 64 bits of its hash, and a repeat is refused as too old to tell. Two million are kept, in about 35 MB on each member and 16 MB in each image. At 100 keyed writes a second, that extends 40 minutes to six hours; at 25,000, 40 seconds to two minutes.
- **After a restore.** A backup now has those hashes too, up to 21 MB of its manifest, if its token reads every store. `RestoredKeysTest.aKeyThatHadExpiredIsStillRefusedAfterARestore` shows it.
- **Why no node can tell.** A state of fixed size has fewer values than there are sets of used keys. So two runs end in the same bytes, of which only one used some key. That key must be refused in the one, and applied in the other. The five promises say nothing of keys, and the manual gives the number.
- **Allowing errors does not help.** Suppose that a state of N bits refuses every used key, and takes all but a share p of new ones. Then it needs log2(1/p) bits for each used key, so for any p it is full after N / log2(1/p) keys. Deleting no key and bounding the state therefore exclude each other, whatever the structure.
- **A filter that never forgets was tried,** outside the ledger: a Bloom filter of the same 35 MB, with 16 probes. Of a million new keys it refused none after 10 million used ones, 12,386 after 25 million, 387,794 after 50 million and 948,312 after 100 million. At 100 keyed writes a second, a cluster would refuse most new writes within a week, for good. That is worse than the bug.
- **Fix.** From level 3, [a key that carries its date](../dated-keys.md) is refused once it is older than the ledger remembers. For other keys the number is a stated limit. [Keys from before 0.3.0](old-keys-end-with-their-token.md) whose token has ended cannot be formed again.
- **A table on disk was considered, and not built.** Each member decides a commit from its own state, so all need the same table at the same entry. An image, `EXPIRED_KEYS` and a backup's manifest each carry the hashes whole, in memory, and would have to stream them. With 64 bits, a billion old keys would refuse one new key in 18 billion, so the hashes would have to be longer too.
- **Test.** `ExpiredKeysTest`, `DatedKeysTest` and `RestoredKeysTest.aRestoreRefusesEveryKeyAsOldAsOneThatItsBackupLeftOut`.
