# The date in a zip's folder decides how its patches' dates are read

Status: open

- **Found by** a tester of the grammar of dates.
- **How it showed.** `p_08-06-2025`, `p_09-05-2025` and `p_10-05-2025` have two likely orders, and were refused. In a zip's folder `28Dec2025/` they loaded with the day first, and a deleted value stayed.
- **Cause.** The form that reads the most dates wins, and the folder's date counted.
- **A fix that was undone.** The folder that all of an archive's patches share was left out of their names. Another tester showed that months and times of day need that folder's year: `2025/Feb/01` then went before `2025/Jan/01`. Those names are the more usual. `NameOrderTest.butItCompletesDatesThatLackAYear` now guards them.
- **Test.** `NameOrderTest.theDateOfAnArchivesFolderSettlesNoDoubt`, expected to fail.
