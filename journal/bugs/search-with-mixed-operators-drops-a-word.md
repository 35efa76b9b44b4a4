# `a AND b OR c` dropped its last word

Status: fixed

- **Found by** tests of text search.
- **How it showed.** It answered as `a AND b`.
- **Cause.** Lucene's classic parser has no precedence.
- **Fix.** `Operators` lets AND bind tighter than OR. A refusal was turned down, since names such as "HYDROCODONE BITARTRATE AND ACETAMINOPHEN" are ordinary searches.
- **Test.** `SearchTest.findsOneAndNotTheOther`. `DrugNamesTest` compares searches with a scan that shares no code with the product.
