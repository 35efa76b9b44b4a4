// What the stores hold, with a query to start from for each class and predicate.

import { bar, byId, card, count, failureNote, html, note, table } from "./dom.js";
import { linkTo, usesOf } from "./links.js";
import { classes, MOST_CLASSES, predicates } from "./names.js";
import { term } from "./terms.js";

const example = (iri, query) => html("a", { class: "iri", href: linkTo(query), title: "Opens an example query" }, iri);

const heading = (title, text) => bar(title, html("span", {}, text));

function classTable(found) {
  if (found.length === 0) return note("No resource has an rdf:type.");
  return table(
    ["Class", "Members", "For example"],
    found.map(({ iri, members, example: member }) => [
      example(iri, `SELECT ?member ?predicate ?object\nWHERE {\n  ?member a <${iri}> ; ?predicate ?object\n}\nLIMIT 100`),
      count(members),
      term(member),
    ]),
  );
}

function storeCard([store, found]) {
  const rows = found.map(({ predicate, triples }) => [
    example(predicate, usesOf(predicate)),
    count(triples),
  ]);
  return card(
    heading(store, "the most used predicates; counts are estimates"),
    rows.length > 0 ? table(["Predicate", "Triples"], rows) : note("It is empty."),
  );
}

/** Counting classes reads data, so the page is drawn only when it is asked for. */
export async function dataPage(act, named, asked) {
  if (!asked) return () => {};
  const stores = await predicates(0);
  return () => {
    const counting = note("Counting…");
    byId("data").replaceChildren(
      card(heading("Classes", `the ${count(MOST_CLASSES)} largest at most, over all stores`), counting),
      ...Object.entries(stores).map(storeCard),
    );
    classes(0).then(
      (found) => counting.replaceWith(classTable(found)),
      (failure) => counting.replaceWith(failureNote(failure.message)),
    );
  };
}
