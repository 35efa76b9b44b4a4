# A limited token can tell that a hidden store was dropped

Status: open

- **Found by** reading the code, while hidden stores were taken out of caches and conflicts.
- **How it shows.** After a hidden store is dropped, `Hindsight-Served` goes from `view` and `copy` to `stores` until they are built again. No answer is wrong, and neither the store's name nor its data shows.
- **Cause.** A drop reaches the feed's listeners as a jump, at which they give up all that they have derived. That is how a dropped store's data leaves the gateways: a copy has one dictionary for all its stores.
- **Fixed.** An old update no longer runs again for a hidden store's writes, since the ledger knows by store when a predicate changed.
- **Not shown.** Loading a hidden store, with 5,000 predicates and graphs too, replacing it and emptying it changed neither header, and reset no view.
- **What was weighed.** Clearing the dropped store's rows in the copy would keep its terms on the gateways' disks. The old copy would have to serve the other stores until its successor is built, and the feed would need a new kind of event for every listener. That was not built.
- **By reading only.** Cached answers end when a hidden store's unused predicates are forgotten. A view is reset if hidden writes overflow the log of changes before it has caught up.
- **Test.** `HiddenWritesTest.aDropGoesUnnoticed`, expected to fail. `HiddenWritesTest.loadsAndEmptyingGoUnnoticed` and `RecentWritesTest.aReadOlderThanTheWindowIgnoresHiddenStores` cover the rest.
