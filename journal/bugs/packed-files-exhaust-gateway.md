# A few xz or zstd files at once exhausted a gateway's memory

Status: fixed

- **Found by** the work on other fixes, trying what the memory account left out.
- **How it showed.** Eight uploads of an xz file with a dictionary of 192 MiB ended a gateway of 600 MB. Sixteen `LOAD`s of a file from `zstd --long=27` took it to 1,855 MB of resident memory.
- **Cause.** The file chooses the size of the history that unpacking keeps, and that was not charged.
- **Fix.** xz takes its arrays from the account, and each zstd frame is charged the window in its header. A file waits up to 20 s for room. The same runs now end with 200s and early 429s, at 641 MB for zstd.
- **Test.** `UnpackingMemoryTest`
- **Cost.** Files with large windows take turns in a small heap.
