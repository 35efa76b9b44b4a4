# A gateway preferred its own older keys to the ledger's

Status: fixed

- **Found by** an independent test of the fixes to access and to the commands.
- **How it showed.** In an outage just after a new key, one gateway took its tokens and another refused them.
- **Cause.** The fix for sign-on-keys-lost-in-outage used a gateway's own keys while they were fresh.
- **Fix.** When a token matches no key, later keys in the ledger are taken.
- **Test.** `EndedAccessTest.aNewKeyThatOneGatewayHasSeenWorksOnAnotherInAnOutage`
