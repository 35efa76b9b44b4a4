# Long work held an event loop for a second (J9)

Status: not reproduced

- **Found by** earlier runs on three busy cores.
- **Tried.** Three nodes with every role on five cores, while `/health`, a look-up and a write were each sent twenty times a second. Two loads and two `DROP ALL`s of 250,000 graphs, and a grouping of three million rows behind a filter, on the copy and on the stores. No probe waited over 0.13 s, and no loop was reported.
- **Not tried.** A frozen scratch disk. By the code, a gateway that resumes a long answer from another replica still changes a mapped file on its loop.
