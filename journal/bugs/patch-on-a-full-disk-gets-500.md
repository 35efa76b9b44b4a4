# A large patch got an internal error when the gateway's disk failed

Status: fixed

- **Found by** reading the code.
- **How it showed.** `LastRows` threw an unexpected exception if it could not write its scratch file, which a gateway answers with 500. A load of other files gets 503.
- **Fix.** It fails as `NOT_READY`, with the cause, which a write reports as `WRITE_NOT_APPLIED`.
- **Test.** `FailedScratchTest`. It was not run on a full disk.
