# The console promised that a repeat applies once, where it could not

Status: fixed

- **Found by** an independent test of the fixes to access and to the commands.
- **How it showed.** After a lost answer, a run with another token applied the update again, and said that the two had applied once.
- **Cause.** Keys are per user, and the browser keeps them for each gateway's address.
- **Fix.** Under another token the console asks first, and claims nothing. The links to other gateways carry the keys along.
- **Test.** `ConsoleUpdatesTest.anUnsettledUpdateIsNotRepeatedUnaskedUnderAnotherToken` and `anUnsettledUpdateFollowsTheLinkToAnotherGatewayWithItsText`
- **Notes.** A gateway whose address is typed cannot see the key, so there the same text is a new update, and the advice names the gateway. The script that found it types the address, and stalls at the new question, so it gave no verdict afterwards.
