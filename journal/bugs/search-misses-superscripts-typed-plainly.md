# `ca2` no longer found "Ca²⁺"

Status: fixed

- **Found by** tests of the fixes for plain use.
- **How it showed.** Nor did `m2` or `99mtc` find their labels. Release 0.4.0 found them.
- **Cause.** [A fix](search-misses-word-before-trademark-sign.md) made each superscript a word, and wrongly took this for a small cost.
- **Fix.** A text has the words of both readings, in scans and in the index.
- **Test.** `SearchTest.findsOneAndNotTheOther`.
