# A rebuild forgot the further stores of a restored key

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** A write to two stores was restored store by store. After a rebuild its repeat was refused as restored in only one, and the second store's next backup lacked the key.
- **Cause.** A restore adds a store to a known key and leaves its version. Replicas fetch only the keys of later versions.
- **Fix.** A node whose keys are from before a restore fetches them all, up to 20 MB. A member that starts from a snapshot does not know when the last restore was, and assumes it was just then.
- **Test.** `LedgerStateTest.theNodesThatKeepKeysHearOfAFurtherStoreOfARestoredOne`
