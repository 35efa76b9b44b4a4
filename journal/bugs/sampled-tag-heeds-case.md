# `SAMPLE(LANG(?l))` compared with case

Status: fixed

- **Found by** an independent test of the fix for lang-from-subquery-ignores-case.
- **How it showed.** `SAMPLE(LANG(?l)) = "en-gb"` was false for `@en-gb`. So it was for `MIN` and `MAX`, and for a variable in `HAVING` that is no key.
- **Cause.** Only the keys of a grouping got a witness.
- **Fix.** So do the aggregates that pick one of their values. Where only some rows hold tags, a hidden aggregate lists those, and the result is a tag if it is among them.
- **Test.** `ValuesTest`
