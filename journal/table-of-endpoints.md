# One table of endpoints

**Problem.** Only rights were declared. Keys, the standby gate, listing, timeouts and admission were calls that each handler had to remember, and the handlers of 0.6.0 forgot them. Two of those omissions lost acknowledged writes.

| Option | Against | Built |
|---|---|---|
| Add the missing calls | The same bugs had been fixed so before, in older routes | No |
| The router does everything, for every request | A query is screened before its body is read and listed by its text, and an upload waits with others to its store | No |
| A row for each request; the router enters all that need no body first, and refuses to let the others succeed unentered | Queries, updates, uploads and changes still enter by themselves | Yes |

**Not all pass admission.** Tokens, plans, running requests and a standby's state are how an overload or a theft is dealt with, so they get a deadline and are never refused for load. Requests about tokens are not listed either: a revocation of one's own token would stop itself, and its path may hold a secret by mistake.

**The gate for quads stays in `Commits`.** In the router it would refuse the keyed repeat of a write that a retired primary had applied.

**A setting's key** goes in `Command.Amend` from level 4, under a new tag. Recording it afterwards, as below that level, repeats the change if the gateway dies in between. These keys are not set apart in a restored cluster, as those of tokens are, since the settings travel with them.

**Cost.** A query's path is matched against one row, and it allocates one more lambda. That was not measured. `PUT /sources/S` takes one more snapshot.
