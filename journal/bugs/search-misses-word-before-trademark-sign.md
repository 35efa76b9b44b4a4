# A search missed a word before ™ or a footnote

Status: fixed

- **Found by** tests of text search.
- **How it showed.** `tylenol` did not find "Tylenol™".
- **Cause.** Folding turned signs into letters and digits before the text was cut into words.
- **Fix.** Trade signs fold to a space, and other signs that become letters or digits get a space on each side. Dropping superscripts, as Lucene does, would let `m²` find "m³". Subscripts stay in their word, so `b12` still finds "B₁₂". A text also keeps [the joined reading](search-misses-superscripts-typed-plainly.md) of its superscripts.
- **Test.** `SearchTest.findsOneAndNotTheOther`. `DrugNamesTest` compares searches with a scan that shares no code with the product.
