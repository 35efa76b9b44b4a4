# A text of megabytes got its 429 after it had been sent

Status: fixed

- **Found by** the work on other fixes, from a known issue.
- **How it showed.** Of sixteen updates of 8 MB, each sent at 2.5 MB a second to a gateway of 1,200 MB, twelve got 429 after 3.5 s.
- **Cause.** Room for a text was set aside only once all of it had come.
- **Fix.** Room is set aside from `Content-Length`, and lapses if the text comes too slowly to arrive in 4 s. The twelve are now refused at once. A text that is too old to refuse waits for room, for up to a minute.
- **Test.** `TextMemoryTest`
- **What remains.** large-request-refused-late.
