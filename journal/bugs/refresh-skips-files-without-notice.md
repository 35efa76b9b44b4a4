# A refresh left out a file of a zip, and said nothing

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** Half of a store was deleted when one file became an inner zip.
- **Cause.** Nothing read the list of omissions.
- **Fix.** `UnreadFile` judges by name and first bytes whether a file may hold statements, and the refresh then fails. Other files, and undefined keys of JSON-LD, are named in the source's `note`. Refusing those too would have refused every zip with a licence.
- **Test.** `WholeSourcesTest.aZipIsRefusedIfAPartOfItsDataWouldBeLeftOut`
