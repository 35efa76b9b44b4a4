# A graph with a non-ASCII blank label made a backup useless

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** `restore` failed with "the IRI <_:…> is relative".
- **Cause.** `/load?graph=` knew a label only by ASCII letters.
- **Fix.** With `keep-labels`, whatever follows `_:` is the label.
- **Test.** `EndedAccessTest.aGraphWithAnyBlankLabelCanBePlacedAsARestoreDoes`
