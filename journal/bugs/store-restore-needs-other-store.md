# The restore of one store failed while another was down

Status: fixed

- **Found by** an independent test of the HTTP interface.
- **How it showed.** `restore --store b` ended with "it is in force" while store c, which had a graph under b's prefix, was down. A second run worked.
- **Cause.** The restore [places that graph's name](store-backups-restore-in-one-order.md), which c must confirm.
- **Fix.** After an unknown outcome for another store, the restore looks whether the names are in force, and goes on if they are. The error no longer says only that no store answers.
- **Test.** `RestoreBesideADownStoreTest`
- **Cost.** The restore first waits for that store as long as a write does.
