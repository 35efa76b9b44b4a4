# Plans and their work showed the hubs of hidden stores

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** For a token that could not read a store, `/explain?analyze=true` gave more index look-ups if a constant had many matches there.
- **Cause.** A serving copy counts every store's entries, and a long list starts scouts, whose work was reported. A query's class, order of steps, plan id and plan source also rest on all stores' counts. Only the estimates were hidden.
- **Fix.** Such a token is shown a plan made from its own stores' counts (`Planner.within`), and analysis runs it on those stores. The two plan headers of its queries say `hidden`.
- **Test.** `AccessTest.plansAndTheirWorkShowNothingOfAHiddenStoresCounts`, which compares headers and whole reports before and after a hidden load
- **Cost.** Such a token no longer sees the plan in use, and its analysis needs the stores and takes no detour. Its queries run as before, so how long they take can still depend on hidden data.
