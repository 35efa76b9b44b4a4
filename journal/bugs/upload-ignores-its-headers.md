# An upload ignored `Content-Encoding` and `charset`

Status: fixed

- **Found by** an independent test of loading, as a lead.
- **How it showed.** A body that was declared as Latin-1 was read as UTF-8, and one in `br` as it came.
- **Cause.** Neither header was read.
- **Fix.** An unknown coding is a 415. So is a charset that disagrees with the encoding read, unless the text is ASCII.
- **Test.** `DeliveryTest`, `WholeFilesTest.whatTheHeadersSayOfABodyIsHeeded`
- **Notes.** `LOAD` goes by the syntax's own encoding, since servers name their default charset for any file. The first fix also refused `Content-Encoding: UTF-8`, which some clients send and an independent test tried.
