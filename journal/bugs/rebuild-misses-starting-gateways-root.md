# A rebuild just after the start leaves a gateway's own root token

Status: open

- **Found by** a tester who checked records under faults.
- **How it showed.** A gateway with a root token of its own was still starting. `ledger-rebuild` warned, but said that every token had ended, and that one still read data.
- **Cause.** The command asks gateways for their tokens' hashes before it waits for the members.
- **Fix.** None yet. It should ask afterwards, and add the tokens under `nodes/` in the cluster's folder.
- **Test.** None yet.
