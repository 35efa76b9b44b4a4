# Fault runs that failed, with no cause proven

Status: open

- **Found by** the fault checker.
- **How it showed.** `faults --seed 3 --duration 110s --nodes 5 --gateways 5 --faults kill,pause` broke availability in every recorded run on four cores: timeouts in the first 25 s, and 503 for writes. Seeds 1, 2 and 7102 had late panels, 31 a late scan, 31 and 45001 a late 429, and 8814 a late load.
- **Likely causes.** [The cold start](cold-start-gives-timeouts.md) for seed 3's timeouts, and [waits for fills](fill-waiters-time-out.md) for the panels. The 503s were put down to starved replicas that are taken for dead.
- **What was tried.** In the simulation, one of three replicas was paused and messages to another were delayed. With 1 s, all six writes were acknowledged. With 3 s, two of six were refused, but only after waiting 3 s. So that does not show the quick 503s. The seeds have not been run again.
- **Test.** None of its own. The likely causes have theirs.
