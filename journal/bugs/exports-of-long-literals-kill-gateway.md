# Exports of long literals killed the gateway

Status: fixed

Found by tests of memory. Forty-eight exports of three literals of 15 MiB ran a node with 700 MB out of heap.

**Cause.** The first guess was the replica's pages. A heap dump showed none of those, but ten answers, each with a buffer of 30 MiB and a copy of the term. The buffer held a whole row, doubled as it grew, and was booked only afterwards. Escapes could make it six times as large.

**Fix.** In every format, a text of over 1 MiB is written in pieces, and sent as the buffer fills. The term's copy is booked before the first piece. XML checks the whole text first, so that a character which it cannot carry still gets a 406.

Of 144 exports, 132 are now answered and 12 refused.

**Test.** `AnswerMemoryTest.aLongLiteralIsSentInPartsEvenIfItRepeats`.
