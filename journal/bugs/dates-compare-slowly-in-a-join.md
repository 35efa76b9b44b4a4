# Dates compared slowly in a join

Status: fixed

Found by timing two wordings of one question. Finding the events in 200 windows took 23 times as long with dateTimes as with integers.

**Cause.** Without a copy, both sides were parsed for each pair.

**Fix.** Any run keeps the packed values of recent terms. [The entry](../known-values.md) has the figures.

**Test.** `ScalarTest.aCastAndADateAreReadOnceForEachTerm`, and the other cases of `ScalarTest`.
