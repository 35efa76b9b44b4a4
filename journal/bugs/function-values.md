# Seventeen function values differed from XPath's

Status: fixed

Found by an independent test of queries. `fn:format-number(123.9, "9999")` gave `9999124`, among others.

**Cause.** Pictures, rounding and regular expressions followed Java's libraries.

**Fix.** `NumberPicture` implements XPath's pictures. Floats round from their binary value, casts to a string are canonical, and `RegexDialect` handles `&&`, references to unused groups and `\p{Lu}` under `i`. `REPLACE` no longer splits a character beyond U+FFFF.

**Test.** The last blocks of `values.txt`.

Random calls were compared with Saxon-HE 10.9. They still differ in a few percent of pictures and roundings, and under 1% of patterns. In the differences that were read, Saxon puts separators into exponents, widens floats before it formats them, or gives 35.43 for the specification's `round(35.425e0, 2)`, which is 35.42. Not every differing pattern was judged.
