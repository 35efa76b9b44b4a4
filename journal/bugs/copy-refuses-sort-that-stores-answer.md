# A copy refused a sort that the stores answer

Status: fixed

- **Found by** an independent test of the fixes to memory.
- **How it showed.** `ORDER BY UCASE(?o)` over 200 literals of 1 MB got 413 from a gateway of 512 MB. Release 0.2.0 died of it.
- **Cause.** A sort guessed the size of its keys from the memory that its run holds, and a copy's terms take none. It computed keys until the limit, and had no room left to spill.
- **Fix.** It stops computing keys at the threshold for spilling, and moves to disk.
- **Test.** `LongSortKeysTest`
