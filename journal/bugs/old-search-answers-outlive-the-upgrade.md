# Answers by the old rules of search outlived an upgrade

Status: fixed

- **Found by** tests of rolling upgrades.
- **How it showed.** A new gateway cached a search that old replicas had answered. After `cluster upgrade --finish` it still gave 1 row, and 3 with `cache=off`.
- **Cause.** Each node parses a search by its own release. The fixes to search changed what one means, and nothing ended cached results.
- **Fix.** A change of level ends all cached results and views. **Left:** until the last replica runs the new release, a search that goes to the stores may still get the old release's answer.
- **Test.** `NewLevelTest`.
