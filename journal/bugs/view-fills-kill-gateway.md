# Filling sixteen views killed a gateway

Status: fixed

- **Found by** tests of memory.
- **How it showed.** A gateway with a heap of 700 MB ran out of memory at the third refresh of a dashboard.
- **Cause.** A view's dictionary was not booked while it filled, and was counted only at the next tick.
- **Fix.** `Growth` books all that a fill makes before it is made, within the views' share of the heap, and hands it to the views' total when it ends. A fill with no room is given up, and the query runs without the view.
- **Test.** `ViewsTest.theTermsOfAFillCountAsSoonAsTheyAreMade`.
