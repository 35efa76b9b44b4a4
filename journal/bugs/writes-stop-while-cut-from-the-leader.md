# Nodes that reached only the ledger's followers could not write

Status: fixed

- **Found by** an independent test of faults under load.
- **How it showed.** With the leader cut off from the gateways but not from the other members, writes got 503 for as long as that lasted.
- **Cause.** Only the leader took commands, and it had no reason to hand over.
- **Fix.** After 0.6 s of searching, a node also asks members to pass its commands on (`Forwarding`). It looks for the leader itself again every five seconds.
- **Test.** `LeaderReachTest.aClientThatIsCutOffFromTheLeaderWritesThroughAFollower`
