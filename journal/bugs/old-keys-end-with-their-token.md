# An idempotency key from before 0.3.0 ends with its token

Status: open

- **Found by** a tester of the operator's tools.
- **How it showed.** A token wrote with a key on 0.2.0. After the upgrade and then a restore or a rebuild, a new token of that name repeated the write, and it applied twice. 0.2.0 does the same with any key.
- **Cause.** 0.2.0 hashed a key together with the hash of the token's secret. That cannot be turned into the form by name, and only the holder of the old secret can form it again.
- **Fix.** None was built. Each name's old hashes would have to go into backups and dossiers. Anyone who can read a store can fetch its keys, and could then test guesses at a root token that was set by hand. That was judged worse than the bug, which needs a repeat that spans both an upgrade and a new token.
- **Test.** `LostHistoryTest.andTheNextTokenOfItsName`, expected to fail
