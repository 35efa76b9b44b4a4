# A backup of one store that lacks another's names under its prefix must be restored after that one

Status: open

- **Found by** the work on [backups of single stores](store-backups-restore-in-one-order.md).
- **How it showed.** The other store's restore is refused, and names the graph. Nothing is lost.
- **Cause.** An earlier release did not save those names, and a token that may not read their store must not learn them. The restored prefix then takes them in.
- **Fix.** None. It would take moving an empty name away from a prefix, and a home now changes only when its store is emptied.
- **Test.** `GraphHomesTest.soAreThoseOfATokenThatCannotSeeTheOthersGraph`, expected to fail
