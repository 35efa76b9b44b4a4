# SERVICE lent a source's password to its store's readers

Status: fixed

- **Found by** a review of the manual.
- **How it showed.** A reader could read all that the password opens, also outside `--graph`.
- **Cause.** It was designed so.
- **Fix.** Only a caller with `admin` on `*`, who could name the file, has it sent.
- **Test.** `SourcesTest.rightsAndAllowedAddressesApply`
- **Cost.** Others' `SERVICE` reaches that endpoint as a stranger.
