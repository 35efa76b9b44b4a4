# A large `BIND` on a scan filled a replica

Status: fixed

- **Found by** the work on copy-keeps-computed-terms, comparing a copy with the stores.
- **How it showed.** 200,000 `BIND`s of 500 bytes with `copies=off` broke the answer off.
- **Cause.** A fragment kept every term that it had computed, and once rows have left the gateway cannot start again.
- **Fix.** Once a fragment holds 4 MiB of terms, those that a batch adds from its first `BIND` on end with the batch (`BatchTerms`). Only where patterns, filters and `BIND`s alone follow. [Other plans](large-bind-behind-join-breaks-off.md) still fail.
- **Test.** `LargeBindsTest.onAReplica`. Its two cases of one pattern failed without the fix.
- **Cost.** From then on each batch ends a page. Not timed.
