# A saved serving copy was resumed in a cluster that had been put back

Status: fixed

- **Found by** reading the code.
- **Cause.** If the ledger's and the replicas' disks are put back, and a gateway's is not, its copy holds writes whose versions are given again. The bookmark was checked only by versions.
- **Fix.** It also names its era, and the cluster's history must lead through that era's version. The field is at the end of the file, where 0.4.0 ignores it, so it needs no level.
- **Test.** `CopyManifestTest.aCopyIsNotResumedInAClusterThatWasPutBackToBeforeIt`
