# Damage that leaves a valid file is not noticed

Status: open. What should happen is marked as expected to fail in `PatchesTest` and `DamagedArchivesTest`.

- **Found by** tests of file formats.
- **How it showed.** A patch with no `TX` that is cut at a line's end applies in part. So does a compressed file whose last members were zeroed, if the zeros end with a block.
- **Cause.** Each is, byte for byte, a sound file too: a shorter patch, or one member that a tape has padded. The formats carry no length.
- **What was tried.** [Every other cut](cut-patch-is-applied-in-part.md) and [all other zeros](zeroed-compressed-file-loads-in-part.md) are refused. No reader can refuse these and load their sound twins.
- **Tests.** `PatchesTest.aTransactionThatIsCutAtAnyLinesEndIsRefused` and `DamagedArchivesTest.aFileThatIsZeroedFromAMemberToABlocksEndLoadsAsItsSoundTwin`.
