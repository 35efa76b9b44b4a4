# Parsing files and writing results

Terms are stored and sent as UTF-8 bytes. Jena's readers and writers go through strings and a node
for each term, on the two paths where volume is highest.

## Files

N-Triples and N-Quads have a parser of our own, which encodes each term in place in the input
block. Threads take turns to cut a block at a line's end, so there is no reader thread and no queue.
The other syntaxes cannot be cut, and stay with Jena. The same 788,067 real triples (96 MB) through
each, in millions of triples per second of one thread's CPU time, three runs on a busy machine:

| Reader | |
|---|---|
| Ours | 3.3, 3.7, 4.3 |
| Jena's Turtle parser, and conversion to terms | 0.20, 0.32, 0.20 |
| The same, without resolving IRIs that are already absolute | 0.37, 0.57, 0.46 |

The guess that a library's defaults would at least refuse bad input was wrong several times:

- An external XML entity was read as empty text. It is now refused.
- JDK 25 stops at 2,500 entity uses, which any ontology that abbreviates its IRIs exceeds.
- The JSON-LD library ignored a second document after the first, and let a lone surrogate through,
  which was stored as `?`.

Each now has a test, as does Turtle that is cut short in its last statement.

## Results

JSON is written from term bytes into a reused array, looking for escapes eight bytes at a time: 5 to
7 µs for 100 rows of two real terms (14 KB). It was 1.4% of the gateway's CPU in a profile under
overload, so it was tuned no further.

The first mebibyte of an answer is held back. That gives nearly every failure a proper status, and
lets a query start again on another plan.

## Starting Jena

Loading Jena on a background thread, to start listening a second sooner, hung gateways that
restarted under load: a first request and that thread each held one of Jena's class initialisers.
The fault runs found it. Jena is now loaded before the port opens.

## What a round trip showed

Loading odd files and then loading their export again found what tests of loading alone had not:

- RDF/XML's parser only warns of `xml:lang="en_US"`. The tag was stored, and no backup of it would restore. Refusing
  the file does nothing for backups already taken, so a restore reads any tag or label.
- Jena reads `<_:label>` as the blank node with that label, so a file could add to any store's blank nodes.
- Jena takes `/../` out of absolute IRIs in queries, so a stored one could not be matched or deleted. The W3C test for
  this had passed only because its data went through Jena too.
- The JSON-LD library drops a value with a bad tag, keeps the last of two equal keys, and reads plain JSON as an empty graph.
  Its strict mode also refuses keys that a context maps to null on purpose, so it is used only on a document that gave nothing.
