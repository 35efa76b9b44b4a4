# An `EXISTS` in the `SELECT` of a grouping is refused for its own variables

Status: open

- **Found by** a tester of the clients.
- **How it showed.** `SELECT ?s (EXISTS { ?s :q ?c } AS ?e) … GROUP BY ?s` gets a 400 for `?c`.
- **Cause.** The parser's check of scopes takes the pattern's variables for ungrouped ones.
- **Fix.** None tried yet.
- **Test.** `RareFormsTest.anExistsBesideAGroupingMayHaveVariablesOfItsOwn`, expected to fail
