# Several rebuilds with waivers may tear, double or lose an unacknowledged write

Status: open

- **Found by** the seeded simulation, during [an attempt that was withdrawn](rebuild-rests-on-one-replica.md).
- **How it showed.** In three of about 3,000 seeds. In one, a keyed repeat was acknowledged and its write was in no store.
- **Cause.** Not traced to the end; [the simulation's entry](../ledger-simulation.md) has what is known. Each also showed with the attempt turned off from that write on, so the fault is probably in the product.
- **Fix.** None yet.
- **Test.** None. Without the attempt those seeds draw other faults, and pass.
