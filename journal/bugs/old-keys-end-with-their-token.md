# An idempotency key from before 0.3.0 ends with its token

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** A token wrote with a key on 0.2.0. After the upgrade and then a restore or a rebuild, a new token of that name repeated the write, and it applied twice. 0.2.0 does the same with any key.
- **Cause.** 0.2.0 hashed a key together with the hash of the token's secret. That cannot be turned into the form by name, and only the holder of the old secret can form it again.
- **Fix.** `KeySalts`: each name remembers the hashes of the secrets that it had at the upgrade, in settings that outlive a forced start and go into backups. A repeat asks under each. Tokens of later releases leave none, so the settings do not grow. Only an admin is shown the root token's, since that may have been set by hand, and be open to guessing.
- **What cannot be mended.** The hash of a token that ended before the upgrade is gone, and an earlier release's backup has none.
- **Test.** `LostHistoryTest.andTheNextTokenOfItsName`, and the three after it
