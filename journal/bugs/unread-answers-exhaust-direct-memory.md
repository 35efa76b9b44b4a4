# Answers that nobody read took all of a gateway's direct memory

Status: fixed

- **Found by** the work on other fixes, from a lead.
- **How it showed.** 1,500 connections each asked for 200 answers of 30 KB and read none. A gateway of 320 MB logged 630 `OutOfMemoryError`s, stayed alive, and no longer answered `/health`.
- **Cause.** Each connection queued answers up to 512 KiB. They were charged only past 128 KiB, and nothing that small was ever refused.
- **Fix.** A connection takes its next request only once its last answer has left. What waits is charged in full, and counts against its client's share (`ClientShares`); past that, the client's queries get 429. The same run holds 60 MB, and others are answered.
- **Test.** `GatewayMemoryTest.oneClientsUnreadAnswersRefuseNoOtherAnswer`
- **Cost.** An ended answer that stays unread is closed after 5 minutes, not 30.
