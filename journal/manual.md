# The manual

## The problem

Each fix had added a sentence to the page on its component, such as "Up to four do so that could have been refused". Known issues were 60% of the README, the pages on operations and upgrading had no example, and recovery was spread over three pages that used terms before defining them.

## The decision

Pages are arranged by task: a tutorial, guides, one runbook for each failure, reference and design. A number stays on a user's page only if the user can set it or must plan for it. Other constants are in the code, and the few that explain a mechanism are on the design pages.

| README, changelog and `docs/` | Before | After |
|---|---|---|
| By `wc -w`, which counts markup | 36,800 | 30,800 |
| Prose, without markup, examples or generated pages | 33,100 | 23,400 |
| Changelog | 7,400 | 1,600 |
| README | 1,530 | 480 |

Plain sentences and examples are longer than what they replace, so the saving comes from the changelog and from thresholds that nobody can act on.

## Options

| Question | Tried or considered | Kept |
|---|---|---|
| Where metrics come from | Scraping a test cluster needs a cluster to regenerate a page, and misses metrics that appear only once a feature is used. Not built. | All help texts moved to `metric-help.properties`. `OperationsTest` checks that a gateway serves no other metric. |
| How much of `--help` to print | Every option with its help: 2,520 words, many of them "Default: 3." (commit b5d3128a). | A synopsis and a description for each command: 1,400 words. Settings keep their help. |
| Where `queries.md` lives | `reference/`. An outside script opens `docs/queries.md`. | It stays at the top, beside the promises. |

## What running the runbooks showed

The steps were run on a local cluster, and those for tokens on three nodes with TLS. The steps for systemd, Kubernetes and a new machine under an old host name were not run. These were missing from the old manual, or were wrong guesses in the first draft:

- `token revoke root` is refused unless another administrator's token sends it. A lost root token needs no revocation: changing the files and restarting ends it.
- `cluster replace` needs a majority of the ledger, so it cannot recover from the loss of most members' machines. Their successors must take the old addresses.
- A store whose replicas have all lost their disks, under a running ledger, can be neither salvaged nor waived while its nodes run. It must be dropped, added and restored.
- Restarting only the ledger with one keeper down needs no forced start, since a majority of keepers have not restarted.
- A cold start takes a version, so a runbook with literal version numbers undid the wrong write when followed after the tutorial. It now uses a variable.

A reader who had not seen the code then followed the tutorial, six runbooks and the upgrade from the release archive. One step failed: with `backup --follow` running, dropping a wiped store began a new base without it, so the restore needs `--to`. The same step also threw away a serving copy that still had the newest writes. The runbook now saves that first.
