# The exact name comes first in a search

**Problem.** A score was matched characters over the literal's length. "Potassium" scored 1 for `Potassium chloride`, and the exact label 0.94. The released scores for one word (1, 0.53, 0.22) must stay, and the index must still stop early.

| Option | Why not |
|---|---|
| Leave spaces out of the length | The part and the whole tie at 1. It also changes the order of every saved index. |
| Divide by the longer of the literal and the search | All short labels tie under `w OR w* OR w~`, which the console sends. |
| Multiply by the share of the search that matched | `warfarin~` gives "Warfarine" 0.06 for 0.22. |
| Score another case just under 1, or the same case just over | Breaks `FILTER(?score = 1)`. |

**Chosen.** The weight of the words that a literal lacks is added to its length, as in Jaccard's measure, unless `OR` joins them. A search with no syntax has a name. A literal that equals it, but for case and accents, scores 1, and none scores more. A second sort key inside the limit puts the same spelling first, since one source of the drug data has "asthma" and another "Asthma".

**The index.** `Scorer.mostScore` is still a function of weight and length alone, so segments keep their order and format. Only the name can beat that bound, so documents with the full weight are not passed over until they are longer than the name.

**Nodes of 0.6.0.** The first version kept the function's name, and a tester showed that a triple in an old and a new store then came twice, with two scores. So the new score is `textshare`, which a gateway computes itself until level 4. Replicas keep `textscore` for old gateways. Until the upgrade is finished, stores still filter the matches, but send all of them and not only the best.
