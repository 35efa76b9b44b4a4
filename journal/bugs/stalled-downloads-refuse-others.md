# Stalled downloads made an idle gateway refuse all answers over 1 MiB

Status: fixed

- **Found by** an independent test of the memory account. It came in with that.
- **How it showed.** 75 stalled `SELECT` downloads were charged 6.3 MB each in a heap of 1,200 MB, and others' long answers got 429.
- **Cause.** Every long answer set aside four times its first buffer, which is over 1 MiB however short its rows are.
- **Fix.** A table sets aside room only for rows that outgrow that buffer.
- **Test.** `AnswerMemoryTest`.
- **The rest.** A stalled download still held about 2 MB, so those of some hundreds of clients had the same effect. Now a client's first download goes by way of the disk while others crowd the memory. If all places for downloads are taken, it displaces the oldest stalled ones, which go on by way of the disk, and end. Displacing alone was tried first, and still refused 93 of 250 stalled clients on a heap of 400 MB: each displaced answer left a megabyte in its connection.
- **Test of that.** `RecipientTest.aClientWithNoDownloadIsNotRefusedForOthersThatHaveStalled`, `AnswerMemoryTest.aClientsFirstLongAnswerIsNotRefusedForWhatOthersLeaveUnread`
- **Sorts were still refused,** since stalled downloads were displaced only once they held nearly all memory, and a young query does not wait for that. Now each client's first download displaces the oldest stalled ones once they hold a third. That alone refused more downloads of a burst, 85 of 250 for 47, because an answer on its way to disk counted as stalled after 2 s. It now counts as work that ends of itself, until the disk takes no more. The test is `GatewayMemoryTest.manyClientsStalledDownloadsLeaveRoomForALargeSort`.
- **A dozen were enough** if they came from the stores, as tests of queries found. The same change cured that. A request that is refused for memory now displaces stalled downloads too, so that its next try is served: `CallMemoryTest.andForOneThatIsRefusedSoThatItsNextTryIsServed`.
- **What is still refused.** Downloads that come faster than the cores can write the displaced ones get a quick 429, as in any overload: 28 of 250 in that burst, on three busy cores.
- **Cost.** A displaced answer that outgrows its client's share of the disk breaks off unless some of it is read within 20 s, where it had five minutes.
