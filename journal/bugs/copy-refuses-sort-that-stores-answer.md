# A copy refuses a sort that the stores answer

Status: open

- **Found by** a tester of the fixes to memory.
- **How it showed.** `ORDER BY UCASE(?o)` over 200 literals of 1 MB got 413 from a gateway of 512 MB. Release 0.2.0 died of it.
- **Cause.** Not traced.
- **Fix.** None tried yet.
- **Test.** `LongSortKeysTest`, expected to fail
