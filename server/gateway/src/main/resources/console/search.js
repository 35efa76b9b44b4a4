// The search box, and the page with what it finds.

import { bar, button, byId, card, chip, failureNote, html, note } from "./dom.js";
import { describing } from "./labels.js";
import { findMatches } from "./matches.js";
import { show } from "./redraw.js";
import { Snapshot } from "./snapshot.js";
import { caption, resourceAddress, resourceTerm, valueOf } from "./terms.js";
import { decoded, recalled, remember } from "./visit.js";

const PAUSE_MILLIS = 150;
const MOST_TYPES = 3;
const NO_NAME = "No name in the stores that you may read has all of these words, or words like them.";

const box = byId("words");
let snapshot;
let pause;

function entry({ resource, name, matched, predicate, types }) {
  const isByItsName = valueOf(matched).toLowerCase() === valueOf(name).toLowerCase();
  return html(
    "a",
    { class: "match", href: resourceAddress(resource), "data-key": resource },
    html("strong", {}, caption(resource, name)),
    types.slice(0, MOST_TYPES).map((type) => chip(type)),
    !isByItsName && html("span", { class: "matched" }, `${caption(predicate)}: ${caption(matched)}`),
    html("small", {}, valueOf(resource)),
  );
}

const sizeOf = ({ matches, more }) => `${more ? "The best " : ""}${matches.length} ${matches.length === 1 ? "match" : "matches"}`;

export async function searchPage(act, link = "", asked) {
  if (!asked) return () => {};
  const typed = (decoded(link) ?? link).trim();
  const resource = resourceTerm(typed.replace(/^<(.*)>$/, "$1"));
  snapshot?.close();
  const own = (snapshot = new Snapshot());
  const found = await findMatches(typed, own);
  const hasProse = typed && (await describing()).predicates.length > 0;
  const draw = (last) =>
    show(
      byId("search"),
      card(
        typed ? bar(sizeOf(found), html("span", {}, `for “${typed}”`)) : note("Type a name, a synonym or a symbol, or paste an IRI."),
        resource && html("a", { class: "match", href: resourceAddress(resource) }, html("strong", {}, "Open it as an IRI")),
        found.matches.map(entry),
        typed && !resource && found.matches.length === 0 && note(NO_NAME),
        last,
      ),
    );

  // Prose is far larger than names, so it is not searched at every key.
  async function lookInProse() {
    remember("prose", typed);
    const listed = new Set(found.matches.map((match) => match.resource));
    const last = await findMatches(typed, own, true).then(({ matches: all, more }) => {
      const matches = all.filter((match) => !listed.has(match.resource));
      return [bar(sizeOf({ matches, more }), html("span", {}, "only in descriptions")), matches.map(entry)];
    }, (failure) => failureNote(failure.message));
    if (own === snapshot) draw(last);
  }
  return () => {
    draw(hasProse && html("div", { class: "bar" }, button("Look in descriptions", lookInProse)));
    if (hasProse && recalled("prose") === typed) lookInProse();
  };
}

/** The box shows what the address searches for. */
function followAddress() {
  clearTimeout(pause);
  const [page, link = ""] = location.hash.split("/");
  box.value = page === "#search" ? (decoded(link) ?? link) : "";
}

function moveFocus(event) {
  const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
  if (!step || event.isComposing || byId("search").hidden) return;
  event.preventDefault();
  const stops = [box, ...byId("search").querySelectorAll("a")];
  stops[stops.indexOf(event.target) + step]?.focus();
}

export function listenToSearchBox(refresh) {
  // However many keys it takes, a search is one step of the back button.
  const search = () => {
    clearTimeout(pause);
    const address = `#search/${encodeURIComponent(box.value.toWellFormed())}`;
    if (location.hash.startsWith("#search")) history.replaceState(null, "", address);
    else history.pushState(null, "", address);
    refresh();
  };
  box.addEventListener("input", () => {
    clearTimeout(pause);
    pause = setTimeout(search, PAUSE_MILLIS);
  });
  box.form.addEventListener("submit", (event) => {
    event.preventDefault();
    search();
  });
  for (const place of [box, byId("search")]) place.addEventListener("keydown", moveFocus);
  addEventListener("hashchange", followAddress);
  followAddress();
}
