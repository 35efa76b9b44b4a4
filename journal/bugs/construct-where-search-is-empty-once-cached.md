# `CONSTRUCT WHERE` with a search was empty from its second asking

Status: fixed

- **Found by** tests of clients and connectors.
- **How it showed.** It gave its triples once, and then 200 with none.
- **Cause.** The members of the search's list are also objects of the template, so their holes stayed open, and the parser's markers remained in the shape as the predicate and the limit.
- **Fix.** A template with a search opens no hole by itself.
- **Test.** `TextQueryTest.theShortConstructKeepsItsAnswerOnceItSkipsTheParser`.
