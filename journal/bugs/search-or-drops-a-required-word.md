# `+a b OR c` lost its required word

Status: fixed

- **Found by** tests of the fixes for plain use.
- **How it showed.** It found texts with only c. Release 0.4.0 did not.
- **Cause.** [A fix](search-with-mixed-operators-drops-a-word.md) made all that stood left of an OR one optional group.
- **Fix.** Signs apply to the whole group again, but for an exclusion right beside the OR.
- **Test.** `SearchTest.findsOneAndNotTheOther`.
