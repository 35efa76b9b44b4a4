# The dashboards workload

Panels are the heavy part of the target workload, and no benchmark had them. The workload was frozen in 99793251, before any view was tuned on it, and a test pins its data and its queries' text.

## Which reports the panels read

Writes must change the panels' answers, while the stand-in's queries run beside them with answers that were computed beforehand.

| Option | Why not |
|---|---|
| Write the stand-in's own reports | Its queries read them, so they could no longer be checked. Its most reported drug also has only about a thousand reports at any size, too few for a panel. |
| Write only reports that no drawn query reaches | Popular drugs, which dashboards watch, would never change. |
| **Further reports, in a vocabulary of their own** | Chosen. They name the stand-in's drugs and effects, and use its labels and hierarchies. The database is a sixth larger. |

At 100 million edges there are 1,515,485 reports in 17.7 million triples, and one in 16 is in two stores. The 140 drugs that are watched have from 3,500 to 107,000 reports, the 140 reactions from 3,300 to 126,000, and the 24 countries from 17,000 to 401,000.
The smallest panel reads three entries for each report, and the largest joins four predicates over all of them. Those bounds are counted from the model, not measured in an engine.

## Checking an answer at its version

The model holds the reports of the run's start and a log of changes. For each panel and selection it keeps groups that can take a report in or out, and moves them along the log to the answer's version, in either direction.
An answer is fingerprinted at once, and judged on another thread when every write that was sent before it arrived has an outcome. That covers a write whose reply comes after the panel's.

For a write of unknown outcome, accepting the answer with or without it would hide errors, and the combinations double with each such write. Instead it is sent again, its report is never written after that, and a bisection with `version=` finds where it first shows.
A first version counted an answer as right if it matched while that search had failed. A test showed that this can hide a lost write, so it now counts as unchecked, and fails the run.

A report's content follows from its number and a revision, which each write stores. So a run reads the revisions and goes on from the last one, and nothing has to be undone.

| Check | Result |
|---|---|
| RDF4J, 200,000 edges, before and after 300 writes, in two runs | All 42 shapes agree. This is a test. |
| Virtuoso from conda-forge, 500,000 edges, no writes | 252 of 252 answers agree. |
| 627170d0, 3 million edges, beside stand-in queries and both kinds of writes | 252 of 252 panels and 1,006 of 1,006 queries are right. |
| The same, with its one node paused for 4 s and a timeout of 1 s | 179 writes had no answer. All 349 answered panels were checked and right. |

## What the model costs

With 900 viewers, 126 writes a second and 100 million edges, on a shared machine and with no server: 23 s to start, then 0.11 to 0.13 ms a panel, or a third of a core. Its heap grew from 290 to 690 MB in ten minutes' worth of panels.
Two thirds of the time is the first scan for a new range of dates, and most of that is cache misses. It is off the driver's event loops, so it was left.
The model holds every report in memory, so it suits hundreds of millions of edges and not billions.
