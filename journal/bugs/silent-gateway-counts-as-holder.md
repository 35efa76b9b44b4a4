# A silent gateway counted as a holder of a copy

Status: fixed

- **Found by** tests of the console.
- **How it showed.** Copies gave a group two holders, while its table called one of them silent.
- **Cause.** The count was that of the assignment.
- **Fix.** `/copies` counts the holders that answer, and the page marks the others. `/copies/N` still lists the assignment, which a pause must not change.
- **Test.** `ConsoleClusterTest.aSilentGatewayIsNotCountedAsAHolder`
