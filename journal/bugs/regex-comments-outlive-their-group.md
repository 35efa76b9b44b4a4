# `(?x:a)#` began a comment under the flag `x`

Status: fixed

- **Found by** an independent test of the fix for regex-and-number-oddities.
- **How it showed.** `REGEX("a1", "(?x:a)#", "x")` was true.
- **Cause.** Whether comments are allowed was one field for the whole pattern.
- **Fix.** It is one of the flags that a group's end restores.
- **Test.** `ValuesTest`
