# A first page of groups made every group

Status: fixed

Found by timing two wordings of one question. The 20 latest of 60,000 groups took a hundred times as long as taking 20 rows first.

**Cause.** The early stop passed neither GROUP BY nor DISTINCT, and needed a copy.

**Fix.** Rows that sort too far down are dropped where their key is bound. [The entry](../cutoffs.md) has the figures.

**Test.** `ProductsTest.aFirstPageJoinsOnlyItsOwnRows`, and the forms `FIRST_PAGES`, `FIRST_GROUPS` and `FIRST_FRAGMENT` in `RewriteDifferentialTest`.
