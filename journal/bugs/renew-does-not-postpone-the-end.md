# `cluster renew` did not postpone the end

Status: fixed

- **Found by** tests of deployment.
- **How it showed.** The metric of the end stayed at the same second.
- **Cause.** Neither the authority's certificate nor the operator's was renewed.
- **Fix.** Both are. The authority keeps its name and key, so renewed nodes and others trust each other.
- **Test.** `DeploymentTest.aRenewalPostponesTheEndAndRenewedNodesTalkWithTheOthers`.
