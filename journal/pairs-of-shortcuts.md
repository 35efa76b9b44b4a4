# Testing shortcuts in pairs

## The problem

Over 100,000 random queries missed three wrong answers, each of which lay where two shortcuts or features meet. `RewriteDifferentialTest` makes sure that each shortcut runs, but only in the forms that were written for it.

## What was built

`ShortcutPairsTest` takes the pattern of each form, works features into it, and puts it under readers that set off other shortcuts. It notes which shortcuts and features each run had together, and then draws for the missing pairs until they have met.
38 shortcuts and 7 features make 990 pairs. 575 are required. 152 meet too seldom to wait for, and 263 were never seen together; `pairs-apart.txt` lists both kinds. Most of the 263 cannot meet, but that was not shown pair by pair. `BEST_GROUPS_FIRST` and `OBJECT_COUNTS` serve a few narrow shapes, and meet hardly any feature.

An inner `LIMIT` of small data keeps the same rows twice, so answers alone do not show a sample that runs twice. `RepetitionCheck` therefore reads every plan that `TestFederation` runs, and fails if a draw or a choice lies under a step that may repeat it.

## With each fix taken out

| Bug | Caught by | Cases |
|---|---|---|
| The first page of a star | Wrong answers | 3 |
| The first page of a sample | The check of plans | 1 |
| A nested `DISTINCT` in a `LATERAL` | Wrong answers | 16 |

The first version caught only the last. A store's cutoff ran in about one random plan in a hundred, because it asked for more rows than random estimates gave. A plan with no blind rows now takes it at any size, as it takes other shortcuts, and stars with a negation get many more queries.

The test found no new wrong answer. It does not run the learner: random plans, and stars that are proven beforehand, stand for what a shape may learn.
