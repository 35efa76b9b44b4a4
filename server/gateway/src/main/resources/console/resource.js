// A resource's page: what it says, and what is said of it.

import { connectAddress } from "./connect.js";
import { bar, button, byId, card, count, failureNote, html, note } from "./dom.js";
import { INCOMING, openFacts, OUTGOING } from "./facts.js";
import { groupView } from "./group.js";
import { linkTo, offerLink, usesOf } from "./links.js";
import { predicates } from "./names.js";
import { Snapshot } from "./snapshot.js";
import { caption, resourceTerm, TYPE } from "./terms.js";
import { DAMAGED_LINK, decoded } from "./visit.js";

/** Each group takes a query, and a container may have a predicate for each of its members. */
const GROUPS_AT_ONCE = 60;

let snapshot;

/** The types and names come first, and the rest by the alphabet. */
function inReadingOrder(groups, labelPredicates) {
  const leading = [TYPE, ...labelPredicates].reverse();
  const title = (group) => caption(group.predicate, group.name);
  return groups.toSorted(
    (one, other) =>
      leading.indexOf(other.predicate) - leading.indexOf(one.predicate) ||
      title(one).localeCompare(title(other), "en", { numeric: true }),
  );
}

/** Gives null if there is no fact in that direction. */
async function directionCard(facts, direction, id, title, reopen) {
  const total = html("span", {});
  const element = Object.assign(card(bar(title, total)), { id });
  const more = button("More predicates", async () => {
    more.disabled = true;
    element.querySelector(":scope > .failure")?.remove();
    await extend().catch((failure) => (failure.code === "VERSION_GONE" ? reopen() : more.before(failureNote(failure.message))));
    more.disabled = false;
  });
  const shown = [];

  async function extend() {
    const found = await facts.groups(direction, shown.length, GROUPS_AT_ONCE + 1);
    const groups = inReadingOrder(found.slice(0, GROUPS_AT_ONCE), facts.labelPredicates);
    const views = await Promise.all(groups.map((group) => groupView(facts, group, reopen)));
    element.append(...views.map((view) => view.element), more);
    shown.push(...views);
    more.hidden = found.length === groups.length;
    showTotal();
  }

  async function showTotal() {
    const sizes = await Promise.all(shown.map((view) => view.counted));
    const sum = sizes.reduce((before, size) => before + (size ?? 0), 0);
    const isAll = more.hidden && sizes.length === shown.length && !sizes.includes(null);
    total.textContent = `${isAll ? "" : "over "}${count(sum)} ${sum === 1 ? "fact" : "facts"}`;
  }

  await extend();
  return shown.length > 0 ? element : null;
}

function heading(iri, title, version, isPredicate) {
  const shared = html("span", {});
  return card(
    html("h1", {}, title),
    html(
      "div",
      { class: "bar" },
      html("code", {}, iri),
      html("span", {}, `version ${version}`),
      html("a", { href: connectAddress({ from: resourceTerm(iri) }) }, "Connect to…"),
      isPredicate && html("a", { href: linkTo(usesOf(iri)) }, "Query its uses as a predicate"),
      /^https?:\/\//i.test(iri) && html("a", { href: iri, target: "_blank", rel: "noopener noreferrer" }, "Visit its site ↗"),
      html("span", { class: "actions" }, shared, button("Share", () => offerLink(shared, location.href))),
    ),
  );
}

/** Reads at the newest version, and returns a function that draws. */
async function open(iri, remark) {
  const page = byId("resource");
  const resource = resourceTerm(iri ?? "");
  snapshot?.close();
  if (!resource) return () => page.replaceChildren(failureNote(iri ? `This is not an IRI: ${iri}` : DAMAGED_LINK));

  const own = (snapshot = new Snapshot());
  const reopen = () =>
    own === snapshot &&
    open(iri, `Version ${own.version} is no longer kept, so the whole page has moved to the newest.`).then(
      (draw) => draw(),
      (failure) => failure.name !== "AbortError" && page.replaceChildren(failureNote(failure.message)),
    );
  const facts = await openFacts(resource, own);
  const cards = await Promise.all([
    directionCard(facts, OUTGOING, "outgoing", "About it", reopen),
    directionCard(facts, INCOMING, "incoming", "Links to it", reopen),
  ]);
  const isPredicate = Object.values(await predicates()).flat().some(({ predicate }) => predicate === iri);
  const title = caption(resource, facts.name);
  const parts = [
    heading(iri, title, own.version, isPredicate),
    ...cards,
    !cards.some(Boolean) && card(note("No store that you may read has it as a subject or an object.")),
    remark && html("p", { class: "remark", role: "status" }, remark, button("Dismiss", ({ target }) => target.parentElement.remove())),
  ];
  return () => {
    if (!page.hidden) document.title = `${title} · Hindsight`;
    page.replaceChildren(...parts.filter(Boolean));
  };
}

/** It stays at its version, so it is drawn only when it is asked for. */
export const resourcePage = (act, link = "", asked) => (asked ? open(decoded(link)) : () => {});
