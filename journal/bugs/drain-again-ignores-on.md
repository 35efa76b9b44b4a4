# A drain whose target had died could not go on with another

Status: fixed

- **Found by** an independent test of the fixes to access and to the commands.
- **How it showed.** Run again with `--on`, it insisted on the dead node.
- **Cause.** The fix for drain-run-again-leaves-extra-voter always took the noted target.
- **Fix.** A noted target that is silent, or not among those given, is dropped for another.
- **Test.** `OperatorCommandsTest.aDrainWhoseTargetDiedGoesOnWithAnother`
