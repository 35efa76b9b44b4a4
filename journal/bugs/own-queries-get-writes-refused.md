# A client whose queries were refused had its writes refused too

Status: open, in part

- **Found by** a reading of the code.
- **How it showed.** In a model, a client whose queries were all refused could write only 20 times a second on each loop.
- **Cause.** `Seat` sheds a client's writes in proportion to its queries. Without that, [writes crowd out most queries](../scheduler.md#wrong-guesses) in a surge of both.
- **Fixed in part.** Up to 100 a second on each loop now pass. Queries that are refused as slow ones no longer count, either: on real processes, beside scans at over twice the capacity, all 876 writes of 15 s were applied.
- **Still open.** A faster writer is refused, quickly, while its own light queries are.
- **Tests.** `SeatTest.aSteadyWriterIsNotRefusedForItsQueries`. `norIsAFastOne` is expected to fail.
