# The manifests of 1,000 nodes could not be applied

Status: fixed

- **Found by** tests of deployments.
- **How it showed.** `kubectl apply` refused the ConfigMap, since it copies each object into an annotation of at most 256 KiB.
- **Cause.** `cluster.json` went in with its indentation.
- **Fix.** It goes in without. A node may also have a disk size of its own, since one `DISK` for all made Kubernetes refuse the existing nodes when a larger one was added.
- **Test.** `KubernetesTest.eachNodeHasItsAddressAndZoneAndOnlyOneMayBeEvicted`
