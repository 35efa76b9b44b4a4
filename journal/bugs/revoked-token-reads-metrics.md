# A revoked token read `/metrics` while the ledger was down

Status: fixed

- **Found by** an independent test of access rights.
- **How it showed.** An idle gateway answered a token that had been revoked ten seconds before.
- **Cause.** Monitoring uses the last known rights, and an idle gateway knew old ones. A new one took the root token on trust.
- **Fix.** A revocation has every gateway catch up before it is answered, and gateways ask every two seconds. A gateway notes a revocation of its root token in its folder.
- **Test.** `EndedAccessTest.revokedTokensReadNoMetricsWhileTheLedgerIsDown`
- **Notes.** A gateway that has reached no ledger since before the revocation cannot know of it. It still gives that token `/metrics` and `/nodes`, and no data. Refusing everyone there would end monitoring just when it is needed. A revocation takes up to a second longer if a gateway is silent.
- **Siblings,** tried later on a real cluster. A gateway that restarts with the ledger down gives a revoked root token 401 for `/metrics` and `/nodes`.
