# A small upload gives its store seconds, not a load's minute

Status: open

- **Found by** a tester of writes.
- **Cause.** It commits as an ordinary write, with that patience. No fix was tried: it would hold a place in the upload lane for a minute.
- **Test.** `SmallUploadPatienceTest`, expected to fail.
