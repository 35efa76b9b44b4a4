# A store that gave a stray back cannot be rolled back to before that

Status: open

- **Found by** a tester of the operator's tools.
- **How it showed.** `rollback` of the default store got "the kept graph now lives in another store".
- **Cause.** The kept state holds triples of a graph that the repair has moved.
- **Fix.** None was tried. A rollback would have to know which graphs were moved, and to leave them out of segments that it now ships whole. Leaving out every graph that has another home would be easy, but it would let a rollback succeed without a graph that was dropped and then made again elsewhere. The catalog does not tell the two apart.
- **Test.** `GraphHomesTest.aStoreThatGaveAStrayBackCanBeRolledBackToBeforeThat`, expected to fail
