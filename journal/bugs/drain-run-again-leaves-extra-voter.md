# An interrupted `drain` left one voter too many

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** Run again, it added a second successor.
- **Cause.** Nothing told the second run that the first had chosen one.
- **Fix.** The choice is noted in the cluster's folder before the copy begins.
- **Test.** `OperatorCommandsTest.aDrainThatWasInterruptedEndsWithAsManyVotersAsItBeganWith`
