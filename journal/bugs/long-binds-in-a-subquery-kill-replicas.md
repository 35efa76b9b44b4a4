# Text that had moved to disk still filled a replica's heap

Status: fixed

- **Found by** tests of [that move](large-bind-inside-optional-breaks-off.md), which brought it in.
- **How it showed.** One query joined 12,000 texts of 16 KB with a subquery, and ran every replica of 500 MB out of heap in turn.
- **Cause.** The array of moved text was freed only in the books, while a slice still pointed at it. Its successor then grew as large again.
- **Fix.** The largest such array stays booked until the run forgets its terms. The first move comes before the text outgrows half of the run's limit, and later ones every 4 MiB or so. Clearing the slices was rejected, since any operator may keep one.
- **Test.** `LargeBindsTest.textThatHasMovedStaysBookedAndLaterTextStaysSmall`
- **Cost.** Moving text no longer helps a query for which other queries leave no room. It waits or is refused, as before.
