# One client's stalled downloads could take a gateway's whole account

Status: fixed

- **Found by** an independent test of the fixes to memory.
- **How it showed.** With some hundreds stalled, other clients' answers over 1 MiB got 429.
- **Cause.** Each holds its buffers, and the account was not shared out by client.
- **Fix.** Long answers have two thirds of the account, and a client may hold twice what is left of that (`ClientShares`). Its next long answer is refused before it begins, or waits outside the lanes, for up to 10 s, if it is too old for that. Closing stalled connections was considered and not built, since an answer that has begun must be carried through.
- **Test.** `GatewayMemoryTest.oneClientsHundredsOfStalledDownloadsRefuseNoOtherAnswer`
- **Cost.** One client gets two thirds as many downloads at once as it did, and at most 683 on a gateway.
