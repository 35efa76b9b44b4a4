# A view of a cheap aggregate stays, although it is slower than its baseline

Status: fixed

- **Found by** `hindsight faults --seed 45004 --duration 6m --nodes 4 --gateways 4`, which broke P4.
- **How it showed.** A count of about 400 rows had a median of 5.4 ms from its view, and 2.7 ms with `planner=baseline`. All four gateways showed the gap. Each was asked about once a second, beside 20 writes a second. The answers were exact.
  One node with no fault shows it too: on crowded cores, the view was 11 to 35% slower in each of four spans of 20 s.
- **Cause.** A reader first brings the view up to its version, which takes two runs of the pattern however few the changes. `Balance` should then drop the view, but it credits each answer with what the partition's fill once took.
  A fill costs more than a plain run, and far more on cold code, and that figure is never revised. On the one node it counted 0.91 s as saved and 0.66 s as spent. A view may also bank 10 s, which outlasts thousands of such answers. The guard times plans, and never views.
- **Fix.** `ViewGuard` times real answers, with the upkeep that they had to do, and pairs each with a run of the baseline plan that is stopped once it has lost. The verdict is `PlanComparison`'s, as for learned plans, and each gateway reaches its own within 30 s. Views that lose are left out for queries as cheap as those that lost, for a pause that doubles.
  Dropping the views was rejected, since one shape has cheap constants and very dear ones. So was comparing elapsed time: under overload a reader's wait for its turn would end the view that is needed most. Cost: about two short runs for each shape with a view every ten seconds.
- **Test.** `ViewsTest.aViewThatTakesLongerToBringUpToDateThanItsQueryToRunIsSoonLeftOut`.
