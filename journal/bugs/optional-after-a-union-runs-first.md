# An OPTIONAL after a UNION ran before the filters

Status: fixed

- **Found by** a tester of answers, on a cluster.
- **How it showed.** `{ ?r :event ?e } UNION { ?r :drug ?d } OPTIONAL { ?d :name ?n }` and a selective pattern took over 8 s. It did not show with a constant in that pattern, but did with a many-valued pattern and a filter.
- **Cause.** The cost model took a variable that may be bound for one that is. So the `OPTIONAL` seemed to give one row for each, where it gives every name to each row of the first branch.
- **Fix.** An estimate keeps the share of a `UNION`'s rows that lack each variable, and a pattern's fan-out counts those rows as a product. The share is not guessed for `OPTIONAL` or `BIND`, where a wrong guess would have whole predicates fetched.
- **Test.** `ProductsTest.anOptionalThatIsAProductForOneBranchOfAUnionWaitsForTheFilters`, which did 53 million units of work before.
