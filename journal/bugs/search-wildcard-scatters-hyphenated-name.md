# `hepatitis-b*` found hepatitis A

Status: fixed

- **Found by** tests of text search.
- **How it showed.** The last word of a term with `*` or `~` could stand anywhere.
- **Cause.** The term's words were joined with no order.
- **Fix.** `Glob` and `Clause.FuzzyPhrase` match them in a row.
- **Test.** `SearchTest.findsOneAndNotTheOther`. `DrugNamesTest` compares searches with a scan that shares no code with the product.
