# A compressed `LOAD` without a length that ended between two members looked whole

Status: fixed

- **Found by** the work on load-of-a-cut-unframed-document, by reading.
- **How it showed.** The first member of a gzip, bzip2, xz or zstd file is a valid file, so it was loaded with 200.
- **Cause.** Compression was taken for a mark of the end, unless gzip had several members.
- **Fix.** Nothing in such an answer tells the part from the whole, so it is refused as the uncompressed text is.
- **Test.** `DeliveryTest.withoutALengthACompressedFileMayHaveLostItsLaterMembers`
- **Cost.** A whole compressed file from a server that sends neither a length nor chunks must be downloaded first.
