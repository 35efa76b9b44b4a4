# Texts that 0.4.0 left in a browser went to the next user

Status: fixed

- **Found by** tests of the console.
- **How it showed.** After the upgrade, a tab with no token showed Ann's texts, and Bob got one by signing in.
- **Cause.** A text with no author counted as that of the user with no token.
- **Fix.** Such texts become drafts of the user whose tab was open through the upgrade, and so has shown them already, or of anyone if the gateway needs no token and has issued none. Otherwise they stay in the browser's storage, and are shown to nobody.
- **Notes.** My first fix showed them on any gateway that needs no token, though tokens may be in use there. The test also expected Ann to find them in a new tab. That cannot be had: 0.4.0 kept nothing that tells her from Bob.
- **Test.** `ConsoleUpdatesTest.textsThatWereKeptWithNoAuthorGoOnlyToTheTabThatHadThem`.
