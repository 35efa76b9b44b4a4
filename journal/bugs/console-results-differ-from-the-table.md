# Charts and downloads differed from their table

Status: fixed

- **Found by** tests of the console.
- **How it showed.** Figures were rounded in silence, a line ran through a missing value, a chart hid that it had only 1,000 rows, and a download read a newer version. A token with a curly quote looked like an outage.
- **Cause.** Charts printed JavaScript numbers, and never heard of the rows that were left out. A download named no version.
- **Fix.** Figures come from the terms' own digits, lines have gaps, and charts say what they leave out. A download asks for the table's version, and says so if that is gone. A token that no header can carry gets its own message.
- **Test.** `ConsoleResultsTest`.
