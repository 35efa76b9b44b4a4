# A few longer names among numbered ones made a rebuilt copy an eighth larger

Status: fixed

- **Found by** a run on [48 small machines](../small-machines.md#why-the-copy-grew), where the same graph no longer fitted.
- **Cause.** `123-a` sorts among `123` and `124`, and fits their template. Each place of its suffix became a digit of every number in the piece.
- **Fix.** A third kind of piece keeps such terms apart as text (`MixedPiece`). A build uses it where it takes under half the room, and only at level 2, since 0.4.0 may otherwise borrow or reopen the copy. The other two kinds are written as before.
- **Test.** `DictionaryTest.aFewLongerNamesAmongNumberedOnesTakeOnlyTheirOwnRoom`. The benchmark's copy was not measured again.
- **Cost.** Reading a term of such a piece takes a binary search among its exceptions. Not timed.
