# One client's fourth sorted download hung, and its first three were cut off

Status: fixed

- **Found by** an independent test of the fixes to overload. It came in with sharing memory by client.
- **How it showed.** A client opened six sorted answers to merge them. The fourth waited for the client to read, and the client for the fourth, until a deadline.
- **Cause.** Three sorts of 55 MB filled the client's share, and a request too old to refuse waited without limit.
- **Fix.** No download counts for more than a twelfth of the pool, so a client alone has at least eight. Beyond its share, an old request waits 10 s and is then refused.
- **Test.** `RecipientTest`
- **Cost.** That refusal is late: see large-request-refused-late.
