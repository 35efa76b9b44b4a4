# A command whose output was lost exited with 0

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** With a full disk, a table or a new token was lost with no message.
- **Cause.** `System.out` hides errors, and one command looked for them.
- **Fix.** Every command is checked at its end.
- **Test.** `CommandLineTest.outputThatCannotBeWrittenFailsTheCommand`
