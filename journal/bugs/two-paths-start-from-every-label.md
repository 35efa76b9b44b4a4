# Two paths in a row started from every label

Status: fixed

- **Found by** a review of 0.5.0: such a query took up to 0.8 s where 12,000 entries suffice.
- **Cause.** The estimate of a walk down a hierarchy took every end for an inner node.
- **Fix.** It counts the leaves. See [Paths from many starts](../paths-from-many-starts.md).
- **Test.** `ProductsTest.twoPathsDownAHierarchyStartFromTheKnownNode`
