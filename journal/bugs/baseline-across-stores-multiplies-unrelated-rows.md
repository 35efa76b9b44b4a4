# A baseline plan across stores multiplied unrelated rows

Status: fixed

- **Found by** an independent study of plans across stores.
- **How it showed.** Triangles of sites took 5 to 10 s with `planner=baseline`, and 10 ms on a copy. The gateway built a product of 128 million rows.
- **Cause.** Estimates had collapsed, so every order looked free. Other orders were sampled only at a long list, and the one that was found there was allowed too few entries to finish.
- **Fix.** A run with no budget also samples other orders once it has joined about 46,000 rows, four or more for each entry read, and again at each fourfold growth. Such an order may read as much as the run has joined. That alone gave 175 to 380 ms, and with degrees for small loads and merged rows it is 82.
- **What failed.** Planning again from the rows seen so far, even with every untried step taken to keep 90% of its rows, gave 0.7 to 3 s. A hub of unrelated subjects made the one good look-up seem dear, and only a sample shows that it is not.
- **Test.** `ProductDetourTest`, and the form `PRODUCTS` of `RewriteDifferentialTest`
