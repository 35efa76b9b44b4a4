# A property that was transitive by entailment was not walked

Status: fixed

- **Found by** a tester of reasoning and identity.
- **How it showed.** `:partOf :instanceOf owl:TransitiveProperty` had no effect, with `:instanceOf` below `rdf:type`, and no header said so.
- **Cause.** The classes of properties were fetched and read under `rdf:type` itself, and under their own names only.
- **Fix.** `Schema` asks for every role below `rdf:type` and every class below those kinds, in every spelling, and reads its hierarchies to a fixed point. The unused kinds are counted the same way. The reader's loop compared only shapes, and now compares the classes too.
- **Test.** `ReasoningTest.aKindOfPropertyCountsHoweverItIsEntailed`. `RandomOntology` draws such axioms.
