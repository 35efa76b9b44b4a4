# A parameter did not give a path's end

Status: fixed

- **Found by** a tester of path search.
- **How it showed.** With `?to :name $disease` after the search, the end was open and the paths had other numbers.
- **Cause.** `Surroundings` translated the later triples without the request's bindings. It also stopped at an `OPTIONAL`, and did not look into braces.
- **Fix.** It has the bindings, and reads all later required triples and `VALUES`.
- **Test.** `PathSearchTest.aParameterGivesAnEndAsItsTermWould` and `anEndIsGivenByWhatChoosesIt`.
