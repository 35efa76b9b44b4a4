# Each LIMIT and length of list learned its plan apart

Status: fixed

- **Found by** a review of named queries, whose calls are to share what is learned.
- **How it showed.** After a query had learned a plan, the same query with another `LIMIT` or a longer list ran the baseline.
- **Cause.** Those numbers are part of a shape.
- **Fix.** A new class starts on the plan that has last won in its family, and the guard checks it. Passing the plan on as it was did not work: a shape's items are ordered by hashes, which those numbers change. `Family` names items by their surroundings, and translates the plan.
- **Test.** `LearnerTest.anotherLimitAndALongerListStartOnThePlanThatWasLearned`
- **What remains.** A shape that was known before any of its family had a plan goes on learning by itself. So does one whose list the parser writes in another form, as it may a list of one.
