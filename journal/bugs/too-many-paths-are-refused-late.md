# Too many paths were refused only after the whole graph was read

Status: fixed

- **Found by** the author of path search.
- **How it showed.** Refusing all paths between two nodes of the drug data, over any edge and both ways, took 9 to 11 s.
- **Cause.** The search read and sorted the edges for the greatest length before it counted a path.
- **Fix.** Once it has followed 50,000 edges, it counts the paths of each smaller length, up to twelve, before it reads on. That refusal now takes 1.1 to 1.4 s on four busy cores.
- **Test.** `PathSearchTest.tooManyPathsAreNoticedAmongTheShortOnes`.
