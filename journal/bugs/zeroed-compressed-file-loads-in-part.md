# A compressed file whose last members were zeros loaded in part

Status: fixed

- **Found by** tests of files and patches.
- **How it showed.** A replacement left 1,000 of 4,000 triples, with exit 0.
- **Cause.** Any zeros after a member passed for padding.
- **Fix.** `Padding` accepts only zeros that come in blocks of 512 bytes, that fill the file's last block, or that are too few to have been a member. What is left cannot be told apart by any reader: a file whose lost members happen to have such a size, about two in 512, is byte for byte a sound padded file. So is one that is cut between two members. Cost: a file with some other number of zeros appended is refused.
- **Test.** `DamagedArchivesTest.zerosInPlaceOfTheLastMembersAreNoPadding`. `damageEverywhere` has lost its excuse for this case.
