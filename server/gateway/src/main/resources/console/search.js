// The search box, and the page with what it finds.

import { bar, button, byId, card, chip, failureNote, html, note } from "./dom.js";
import { describing } from "./labels.js";
import { findMatches } from "./matches.js";
import { show } from "./redraw.js";
import { Snapshot } from "./snapshot.js";
import { caption, resourceAddress, resourceTerm, valueOf } from "./terms.js";
import { decoded, recalled, remember } from "./visit.js";

export const PAUSE_MILLIS = 150;
const MOST_TYPES = 3;
const NO_NAME = "No name in the stores that you may read has any of these words, or words like them.";
const NEAREST = "No name has all of these words. These have some of them, so check that one is what you mean.";

const box = byId("words");
let snapshot;
let pause;

function entry({ resource, name, matched, predicate, types, isNearest }, addressOf = resourceAddress) {
  const isByItsName = valueOf(matched).toLowerCase() === valueOf(name).toLowerCase();
  return html(
    "a",
    { class: "match", href: addressOf(resource), "data-key": resource },
    html("strong", {}, caption(resource, name)),
    isNearest && chip("near match", "baseline"),
    types.slice(0, MOST_TYPES).map((type) => chip(type)),
    !isByItsName && html("span", { class: "matched" }, `${caption(predicate)}: ${caption(matched)}`),
    html("small", {}, valueOf(resource)),
  );
}

function sizeOf({ matches, more }) {
  const [one, several] = matches[0]?.isNearest ? ["nearest name", "nearest names"] : ["match", "matches"];
  return `${more ? "The best " : ""}${matches.length} ${matches.length === 1 ? one : several}`;
}

/** What was found for some words. Each match links to the address that a function gives it. */
export function matchList(typed, found, addressOf = resourceAddress) {
  const resource = resourceTerm(typed.replace(/^<(.*)>$/, "$1"));
  return [
    bar(sizeOf(found), html("span", {}, `for “${typed}”`)),
    resource && html("a", { class: "match", href: addressOf(resource) }, html("strong", {}, "Open it as an IRI")),
    found.matches[0]?.isNearest && note(NEAREST),
    found.matches.map((match) => entry(match, addressOf)),
    !resource && found.matches.length === 0 && note(NO_NAME),
  ];
}

export async function searchPage(act, link = "", asked) {
  if (!asked) return () => {};
  const typed = (decoded(link) ?? link).trim();
  snapshot?.close();
  const own = (snapshot = new Snapshot());
  const found = await findMatches(typed, own);
  const hasProse = typed && (await describing()).predicates.length > 0;
  const draw = (last) =>
    show(byId("search"), card(typed ? matchList(typed, found) : note("Type a name, a synonym or a symbol, or paste an IRI."), last));

  // Prose is far larger than names, so it is not searched at every key.
  async function lookInProse() {
    remember("prose", typed);
    const listed = new Set(found.matches.map((match) => match.resource));
    const last = await findMatches(typed, own, true).then(({ matches: all, more }) => {
      const matches = all.filter((match) => !listed.has(match.resource));
      return [bar(sizeOf({ matches, more }), html("span", {}, "only in descriptions")), matches.map((match) => entry(match))];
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
