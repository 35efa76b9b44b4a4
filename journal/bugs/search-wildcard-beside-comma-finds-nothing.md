# A wildcard beside a comma found nothing

Status: fixed

- **Found by** tests of text search.
- **How it showed.** `N,N-dimethyl*amine` and `阿司?林` had no match.
- **Cause.** A term with wildcards was cut by its own list of separators, and not as labels are.
- **Fix.** `Glob` cuts the term with the labels' tokenizer, and follows a label's words in a row. `?` is one character as written, so it matches æ, ß and a Korean syllable. Trying each way to cut the term as a separate clause was turned down, since their scores would add up. Cost: the index treats `?` as `*`, and the candidates are then checked.
- **Test.** `SearchTest.findsOneAndNotTheOther`. `DrugNamesTest` compares searches with a scan that shares no code with the product.
