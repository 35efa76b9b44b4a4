# After a promotion or a restore, a path named another graph

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** `GET /data/drugs/1` gave 404, and a PUT there left the old triples in place.
- **Cause.** The graph base defaults to a cluster's own address, and a backup did not record it.
- **Fix.** The backup's `origin` file has the bases, and the new cluster looks for a path's graph under those too. New graphs get its own base.
- **Test.** `PromotionTest.aPathReachesTheSameGraphInAClusterAtAnotherAddress`.
- **Siblings.** A cluster with another first store is still accepted, since the manual allows any layout, but the commands now say so. Settings such as `--no-copy` do not travel.
