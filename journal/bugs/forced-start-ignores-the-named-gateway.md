# A forced start ignored the gateway that it was told to go without

Status: fixed

- **Found by** tests of the changes to the ledger.
- **How it showed.** A gateway answered during a wait, and then died. `--without` for it was refused, with the advice to add that very option.
- **Cause.** Its remembered answer had it dropped from the order, and the seal then missed it.
- **Fix.** Gateways are excused by the order as it was given.
- **Test.** `ReplacedMemberScenesTest.gatewaysThatFellSilentDuringTheWaitCanBeExcused`
