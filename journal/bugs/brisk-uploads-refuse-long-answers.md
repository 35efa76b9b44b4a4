# Large updates that arrive briskly get others' long answers refused

Status: fixed

- **Found by** an independent test of storage faults. It is what the fix of `slow-uploads-refuse-long-answers` left of a regression.
- **How it showed.** With a heap of 600 MB, two clients sent updates of 8 to 10 MB at 3 MB/s. Nine in ten of a third's 2 MB answers got 429.
- **Cause.** Sixteen times a text's length was set aside from its first byte, and a long answer was refused whenever others held three quarters of the account, for whatever purpose.
- **Fix.** A text is spooled as it arrives, on disk past a sixteenth of the account, and takes its room only once it is whole (`TextQueue`). Texts at work are admitted to three fifths of the account. Only memory that may stay, such as unread answers, refuses a long answer. A text is still refused by its length, if its client has too much waiting.
- **Measured.** The same load for 30 s, one run each: before, 91 of 97 answers and five of six updates got 429. After, none of 121 and none of 11.
- **Test.** `TextMemoryTest`, `TextQueueTest`, `GatewayMemoryTest.twoLargeInsertsAtOnceAreAppliedAndRefuseNoLongAnswer`
- **Cost.** Texts that do not fit together run one after another. A gateway whose disk is full refuses a text that it cannot spool, however late.
