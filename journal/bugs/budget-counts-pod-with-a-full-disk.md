# The disruption budget counted a pod whose disk was full

Status: fixed

- **Found by** tests of deployments.
- **How it showed.** All three pods were ready, one more was evicted, and writes got 503.
- **Cause.** Only the startup probe asked about the node's other roles.
- **Fix.** The readiness probe, and HAProxy's check, ask `roles=spare`. A node that is only a gateway watches its disk too.
- **Tried first.** `roles=all` would take every gateway out of the Service when all disks fill together, or a store is fenced, although queries still work. With `spare`, just one pod is then unready, which is enough to use up the budget.
- **Leads.** That also lets pods with a fenced store start. systemd's start limit is turned off, so a node is tried until its disk has room. In a container, `touched_heap` only makes the first heap smaller: the JVM applies its percentage to the container's memory.
- **Test.** `KubernetesTest.thePodsFormAClusterAndTheirProbesFollowIt`, `KnownNodesTest`
