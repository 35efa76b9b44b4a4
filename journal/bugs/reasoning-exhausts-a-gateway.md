# Reasoning ran a gateway out of heap

Status: fixed

- **Found by** a tester of limits.
- **How it showed.** 96 short queries over 1,500 properties filled 1.2 GB. So did one query over a chain of 10,000 classes, or about an id with 100,000 aliases.
- **Cause.** Nothing booked a rewriting or looked at its deadline. The schema listed every ancestor of every domain, and each branch packed an id's group anew.
- **Fix.** Rewriting takes a `Budget`, and charges each pattern, table and list before it makes it. The request then holds what planning will need, also for a rewriting that was kept. The schema keeps only direct domains and walks down to them. A group is packed once. Of the 96 queries, 38 are now answered and 58 get 429; the deep schema is answered in 1 s.
- **Test.** `RewritingBudgetTest`.
