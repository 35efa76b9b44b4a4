# `backup --follow` exited after three drops

Status: fixed

- **Found by** tests of backups.
- **How it showed.** It gave up after three bases in an hour, and later writes were in no backup.
- **Cause.** A limit that was meant for a cluster which keeps no changes counted every base.
- **Fix.** The first base, and those after a drop, a salvage or a start of the ledger, do not count. Others are slowed down past three in an hour, and never end the command.
- **Test.** `GrowingBackupTest.aFollowerTakesABaseAfterEachOfManyDrops`.
- **Sibling.** `restore --follow` exited if its gateway was down at its start (`StandbyTest.aFollowerWaitsForAGatewayThatIsDownWhenItStarts`). All followers now ask `Transfers.mayPass`. `load` keeps its own rule, since it asks something else: whether a write is known not to have applied.
