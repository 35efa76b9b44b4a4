# A restore at a gateway of 0.4.0 failed between its data and its keys

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** Amid an upgrade, this release's `restore --store` at a gateway of 0.4.0 exited 1 with "there is nothing at /claim/base". The data was loaded, and the idempotency keys were not.
- **Cause.** That gateway's `/stores` names no graph bases, so the command took the cluster's own for missing, and posted it to a path that 0.4.0 lacks.
- **Siblings.** That release also lacks `/claim/no-copy` and `/keys/expired`, and takes keys for only one store in a request.
- **Fix.** The command learns first whether the gateway is an earlier one. If so, it gives a cluster none of its own settings back, and sends keys as 0.4.0 did. Another cluster's backup that has settings is refused before anything is changed.
- **Limits.** A graph base or `--no-copy` that the operator has removed since the backup does not come back at such a gateway. A balancer before both releases can still send one step to an earlier gateway after a later one was asked; the command can then be run again.
- **Test.** `RestoreAtAnOldGatewayTest`, in which a proxy stands in for 0.4.0. Since 0.6.0 no cluster mixes with that release, so `restore` refuses its gateway before any change.
