# A patch that was cut after a row applied in part

Status: fixed

- **Found by** tests of files and patches.
- **How it showed.** 100 doses were deleted and none added, with exit 0.
- **Cause.** Rows outside a transaction needed nothing after them.
- **Fix.** A file whose last row has neither a line end nor a `TC` after it is refused. A request's plain body may still end so, since programs join rows that way and HTTP guards its length. A patch with no `TX` that is cut exactly at a line's end is byte for byte a sound shorter patch, so no reader can refuse it.
- **Test.** `PatchesTest.aFileThatBreaksOffAfterARowIsRefused`.
