# A drop that only a waived store had noted was undone for good

Status: fixed

- **Found by** an independent test that checked a record of requests against the promises.
- **How it showed.** A store was dropped while only one other was up. The ledger was put back, and that one was waived. After its return and the rebuild, the dropped store's data was in answers again.
- **Cause.** `PartedLayouts.join` took stores that the lost history had added or changed, and none that it had only dropped.
- **Fix.** `PartedLayouts.withDropsOf` drops them too, unless they have taken a write during the waiver: [the two then contradict each other](dropped-store-takes-writes-in-a-waiver.md), and the data is kept.
- **Test.** `LoneWitnessTest.aDropThatOnlyAWaivedStoreNotedComesBackWithIt`
