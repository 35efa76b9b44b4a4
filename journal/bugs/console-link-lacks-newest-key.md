# The console's link lacked the key of an update that was just sent

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** An update that hung on a paused gateway, and was run again through the link two seconds later, applied twice.
- **Cause.** The link was drawn only at each check of health.
- **Fix.** It is drawn whenever an update is sent or ends.
- **Test.** `ConsoleUpdatesTest.theLinkToAnotherGatewayHasAnUpdatesKeyFromTheMomentItIsSent`
