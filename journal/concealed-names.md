# Digests in place of a confined store's names

The catalog lists each store's graphs and predicates, and every store keeps the ledger's log. For a `--no-copy` store with a graph for each patient, that list is the data.

## What was weighed

- **No names at all**, with every write vague. Each query would then have to ask that store, and each write would end all cached answers.
- **Encryption.** A key on every node hides nothing. With a key on the store's nodes alone, no gateway could place any graph while that store is down.
- **Digests.** Whoever has a name can look it up, which is all that planning and placing need. This was chosen. Its limit: a guess can be tested, so a predicate from a public vocabulary is hidden only from a casual look. The hashes of subjects and objects in commit records always had that limit.

## How it works

`Concealment` rewrites a record as it leaves the writer. A name that the catalog already has keeps its form, so gateways with different settings agree. A digest begins with the name's 64-bit hash, by which conflicts and caches go. A graph's also has 104 bits of SHA-256, since a collision there would give a graph the wrong home.

Three things needed more than a lookup:

- **Listing.** A store with digests counts as one whose graphs are not all listed, like one with a prefix. Counts by predicate take the general plan. `/stores` and `/predicates` ask the store.
- **Races.** The ledger cannot tell whether a new digest is of a name that another store has just listed or claimed. So it compares it with the homes given since the write began, and has the write split again after any new prefix.
- **Backups.** A manifest may hold digests, which a restore places like names.

To check it, twelve classes of cluster tests were run once with every store concealed. Of 188 cases, none gave a wrong answer. Four differed: in an `H graph` line, in how two answers were served, and in the third cost below. One of those showed that emptying a store ended the cached answers of all others, which is fixed.

## Costs

- Prefixes cannot be derived from digests, so they are [claimed early](bugs/no-copy-graphs-fill-the-list-for-good.md), from new names.
- `CLEAR NAMED` reads the store once, to find its names.
- The counts of concealed predicates are not corrected by recounts, so they can run high after many replacing loads of single graphs.
- A later prefix does not take in digests, so those names stay with their store even after it is emptied.
- Names that were written before the setting, or before level 2, stay in the catalog.
