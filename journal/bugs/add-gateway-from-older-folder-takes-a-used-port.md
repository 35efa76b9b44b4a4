# `add-gateway` from an older folder chose a port that was in use

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** A second gateway on one host got the first one's port for clients.
- **Cause.** The port was chosen among those that the folder knew. The ledger has only the nodes' own addresses.
- **Fix.** If the folder lacks a node of that host, the command asks for the newest folder or a `--port`, before it changes anything.
- **Test.** `RealMachinesTest`.
