# Nodes of 0.2.0 would have joined this release

Status: fixed

- **Found by** a reading of the changes, for the upgrade steps.
- **How it showed.** It was not shown on a cluster. Several fixes changed messages, and the greeting still named protocol 3.
- **Cause.** No fix raised the number.
- **Fix.** The protocol is 4, so such nodes refuse each other.
- **Test.** `FrameDecoderTest.aNodeDoesNotGreetAsAReleaseWithOtherMessagesDid`
