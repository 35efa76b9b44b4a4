# Stalled downloads made an idle gateway refuse all answers over 1 MiB

Status: open, in part

- **Found by** an independent test of the memory account. It came in with that.
- **How it showed.** 75 stalled `SELECT` downloads were charged 6.3 MB each in a heap of 1,200 MB, and others' long answers got 429.
- **Cause.** Every long answer set aside four times its first buffer, which is over 1 MiB however short its rows are.
- **Fix.** A table sets aside room only for rows that outgrow that buffer.
- **Test.** `AnswerMemoryTest`.
- **What remains.** A stalled download still holds about 2 MB, so some hundreds of them have the same effect, whoever owns them.
- **Test of that.** `RecipientTest.aClientWithNoDownloadIsNotRefusedForOthersThatHaveStalled`, expected to fail. Since each client has a share, it now takes as many clients. The refusal wrongly blames the newcomer's own answers.
