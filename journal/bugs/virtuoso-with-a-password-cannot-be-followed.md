# A Virtuoso with a password could not be followed

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** Every refresh got 401. So did one whose digest challenge shared a line with another, or whose credential file began with a byte order mark.
- **Cause.** Basic was sent unasked, and Virtuoso then gives no challenge.
- **Fix.** The first request has no credential. A server that offers a digest gets one, and never Basic. One that does not is remembered, and gets Basic at once. Challenges are split, and the mark is dropped.
- **Test.** `RealSourcesTest.aVirtuosoWithAPasswordBehindNginx`, `WholeSourcesTest.aServerThatWantsADigestIsNeverSentBasic`
