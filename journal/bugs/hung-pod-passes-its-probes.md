# A hung pod without a gateway passed its probes

Status: fixed

- **Found by** tests of deployments.
- **How it showed.** A stopped ledger member passed ten liveness probes of ten, and the budget let another go.
- **Cause.** Its probes only opened a connection, which the kernel accepts.
- **Fix.** Such a node answers `/health` and `/ready` over HTTPS, from its own event loops. It is ready only if its roles are, and it reaches the ledger's leader.
- **Cost.** It listens on the gateways' port, if it has a named host to itself. If another program has that port, it runs without.
- **Test.** `KubernetesTest.thePodsFormAClusterAndTheirProbesFollowIt`
