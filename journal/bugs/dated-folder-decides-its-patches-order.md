# The date in a zip's folder decided how its patches' dates were read

Status: fixed

- **Found by** tests of the grammar of dates.
- **How it showed.** `p_08-06-2025`, `p_09-05-2025` and `p_10-05-2025` have two likely orders, and were refused. In a zip's folder `28Dec2025/` they loaded with the day first, and a deleted value stayed.
- **Cause.** The form that reads the most dates wins, and the folder's date counted.
- **A fix that was undone.** Leaving the shared folder out of the names put `2025/Feb/01` before `2025/Jan/01`, since those need its year.
- **Fix.** The folder stays in the names, but a date that all of them share counts for no form.
- **Test.** `NameOrderTest.theDateOfAnArchivesFolderSettlesNoDoubt`.
