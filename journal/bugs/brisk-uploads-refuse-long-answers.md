# Large updates that arrive briskly get others' long answers refused

Status: open

- **Found by** a tester of storage faults. It is what the fix of `slow-uploads-refuse-long-answers` left of a regression.
- **How it showed.** With a heap of 600 MB, two clients sent updates of 8 to 10 MB at 3 MB/s. Nine in ten of a third's 2 MB answers got 429.
- **Cause.** `Exchange` sets 16 times a text's length aside from its first byte, if it arrives within four seconds.
- **Tried.** Nothing, for lack of time. That room is what lets a long text be refused before it is sent.
- **Test.** `TextMemoryTest`, one case expected to fail. It shows the room, not the refusals.
