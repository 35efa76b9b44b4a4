# `replace` forgot the zone and the ports

Status: fixed

- **Found by** an independent test of the operator's tools, by reading.
- **How it showed.** Without `--zone`, the new node was in a zone of its own, so a later drain could put two voters in one rack.
- **Cause.** It took the defaults of `add-node`.
- **Fix.** It keeps the former node's ports, and its zone if one was named.
- **Test.** `OperatorCommandsTest.aReplacementKeepsTheZoneAndThePorts`
- **Notes.** This test and `RealMachinesTest` once failed together with a node that never became ready, while other tests ran on the machine. The nodes' logs were not kept, so a shared port is only the likely cause. Tests now reserve ports across processes, and print those logs.
