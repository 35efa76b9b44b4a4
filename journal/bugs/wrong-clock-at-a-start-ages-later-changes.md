# One start on a clock that was ahead aged the changes of a copied folder

Status: fixed

- **Found by** tests of the fix for going back to 0.4.0.
- **How it showed.** After such a start and a later `cp -r`, changes from a minute ago were gone.
- **Cause.** That fix moved the replica's own clock forward at a start, and never back.
- **Fix.** It moves both ways.
- **Test.** `RetainedChangesTest.aStartOnAClockThatWasAheadDoesNotAgeFilesThatAreCopiedLater`.
