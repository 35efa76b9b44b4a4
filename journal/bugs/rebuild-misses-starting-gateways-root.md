# A rebuild just after the start left a gateway's own root token

Status: fixed

- **Found by** an independent test that checked records under faults.
- **How it showed.** A gateway with a root token of its own was still starting. `ledger-rebuild` warned, but said that every token had ended, and that one still read data.
- **Cause.** The command knew only the operator's token and those of the gateways that answered, and asked them before it waited for the members.
- **Fix.** The [noted hashes](hand-set-root-survives-a-wipe.md) are in the dossiers, and a rebuild ends them all. For tokens that were never noted, it reads those under `nodes/` in the cluster's folder, and gives the gateways 30 seconds to answer.
- **Test.** `RebuildTokensTest.itEndsTheRootTokensOfGatewaysThatDoNotAnswer` and `itWaitsForAGatewayThatAnswersLate`
- **Notes.** Asking after the wait for the members was not enough: that ends at once while none runs yet. Cost: a gateway that is down delays a rebuild by those seconds. The warning stays, for a silent gateway whose token has never been noted.
