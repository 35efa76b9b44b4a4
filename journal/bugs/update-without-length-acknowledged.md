# An update with no length got a version, and did nothing

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** A `POST /update` with neither `Content-Length` nor chunks got 200.
- **Cause.** Its body was taken to be empty, which is a valid update. Only uploads were checked.
- **Fix.** Every POST whose body is read needs a length or chunks, unless it is a form, whose fields may be in the URL.
- **Test.** `WriteOutcomesTest.aPostedTextWithNoLengthIsNotReadAsEmpty`
- **Notes.** A DELETE with no length is still taken to have no body, since that is how clients send one.
