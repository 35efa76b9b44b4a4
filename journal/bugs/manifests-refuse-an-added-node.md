# After `add-node`, no Kubernetes manifests could be made

Status: fixed

- **Found by** tests of deployment.
- **How it showed.** `manifests` exited with 1, since the node on host `hindsight-4` was called `node-1`.
- **Cause.** `cluster init` named nodes after their hosts, and `add-node` and `add-gateway` did not.
- **Fix.** They do, if the name is plain and free.
- **Test.** `NodeNamesTest`
