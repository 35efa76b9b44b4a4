# Three queries with a popular constant stopped every cheap query of their shape

Status: fixed

- **Found by** an independent test of load. It came in with the first fix for slow REGEX queries.
- **How it showed.** After three runs of 2 s, look-ups of 8 ms with the same shape waited behind two reports, and got 504.
- **Cause.** A slow shape was heavy whatever its constants, and only a run could clear that.
- **Fix.** Such a shape is only suspect. Its query starts as a light one, and moves once it has taken 100 ms. Each client may fail one such try a second, and all together three; beyond that the shape is heavy from the start.
- **Test.** `CallTest.aQuickRunOfSuchAShapeDoesNotWaitForHeavyQueries`
