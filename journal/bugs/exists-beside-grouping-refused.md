# An `EXISTS` in the `SELECT` of a grouping was refused for its own variables

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** `SELECT ?s (EXISTS { ?s :q ?c } AS ?e) … GROUP BY ?s` got a 400 for `?c`.
- **Cause.** Jena's check of scopes takes the pattern's variables for ungrouped ones.
- **Fix.** `GroupedExists` shows that check only the variables that the grouped pattern binds too. One of those that is no key is still refused.
- **Test.** The block of `values.txt` on an `EXISTS` beside a grouping
