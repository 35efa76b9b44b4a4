// The page that shows how one resource is connected to another. Its address holds the whole question.

import { findPaths, MOST_STEPS, namesOf, searchText } from "./connections.js";
import { diagram } from "./diagram.js";
import { bar, byId, card, failureNote, html, note } from "./dom.js";
import { linkTo } from "./links.js";
import { findMatches } from "./matches.js";
import { matchList, PAUSE_MILLIS } from "./search.js";
import { Snapshot } from "./snapshot.js";
import { caption, resourceLink, resourceTerm, TYPE, valueOf } from "./terms.js";
import { DAMAGED_LINK, decoded } from "./visit.js";

const HUES = 8;

let snapshot;

/** Nearly any two things share a class, which tells nothing. */
export const connectAddress = ({ from, to = "", bothWays = true, avoided = [TYPE] }) =>
  `#connect/${[valueOf(from), valueOf(to), bothWays ? "both" : "forward", ...avoided.map(valueOf)].map(encodeURIComponent).join(",")}`;

/** Null if the link is damaged. */
function questionIn(link) {
  const [from, to, direction, ...avoided] = link.split(",").map(decoded);
  const terms = [from, ...(to === "" ? [] : [to]), ...avoided].map((name) => resourceTerm(name ?? ""));
  if (terms.includes(null) || !["both", "forward"].includes(direction)) return null;
  return { from: terms[0], to: to && resourceTerm(to), bothWays: direction === "both", avoided: avoided.map(resourceTerm) };
}

function chooser(question, own) {
  const found = html("div", {});
  const box = html("input", { id: "other-end", type: "search", maxlength: 300, placeholder: "Type a name, or paste an IRI", "aria-label": "Connect to", autocomplete: "off" });
  let pause;
  async function search() {
    const typed = box.value.trim();
    const list = await findMatches(typed, own).then(
      (matches) => matchList(typed, matches, (to) => connectAddress({ ...question, to })),
      (failure) => [failureNote(failure.message)],
    );
    if (typed === box.value.trim()) found.replaceChildren(html("div", {}, typed && list));
  }
  box.addEventListener("input", () => {
    clearTimeout(pause);
    pause = setTimeout(search, PAUSE_MILLIS);
  });
  return [box, found];
}

function choice(text, isOn, changed, ...mark) {
  const box = html("input", { type: "checkbox", change: () => (location.hash = connectAddress(changed)) });
  box.checked = isOn;
  return html("label", {}, box, mark, text);
}

function answer(question, { paths, more }, nameOf) {
  const { avoided, bothWays } = question;
  const used = [...new Set(paths.flat().map(({ property }) => property))];
  const hueOf = (property) => `hue-${used.indexOf(property) % HUES}`;
  const steps = paths[0]?.length;
  const link = (node) => resourceLink(node, nameOf(node));
  const hop = ({ property, head, isBackward }) => [html("small", {}, isBackward ? ` ← ${nameOf(property)} ← ` : ` → ${nameOf(property)} → `), link(head)];
  return [
    bar(
      steps ? `${more ? "The first " : ""}${paths.length} shortest ${paths.length === 1 ? "path" : "paths"}` : "No path",
      html("span", {}, steps ? `of ${steps} ${steps === 1 ? "step" : "steps"}` : `of up to ${MOST_STEPS} steps in the stores that you may read`),
      html(
        "span",
        { class: "actions" },
        html("a", { href: connectAddress({ ...question, to: "" }) }, "Choose another end"),
        ![question.from, question.to].some((end) => end.startsWith("_:")) && html("a", { href: linkTo(searchText(question, (term) => term)) }, "Open as a query"),
      ),
    ),
    html(
      "div",
      { class: "choices" },
      choice("Follow links backwards too", bothWays, { ...question, bothWays: !bothWays }),
      used.map((property) => choice(nameOf(property), true, { ...question, avoided: [...avoided, property] }, html("i", { class: hueOf(property) }))),
      avoided.map((property) => choice(nameOf(property), false, { ...question, avoided: avoided.filter((other) => other !== property) })),
    ),
    steps && [
      note("Untick a kind of link to find the paths that avoid it."),
      diagram(paths, nameOf, hueOf),
      html("ol", { class: "paths" }, paths.map((path) => html("li", {}, link(question.from), path.map(hop)))),
    ],
  ];
}

/** It stays at its version, so it is drawn only when it is asked for. */
export async function connectPage(act, link = "", asked) {
  if (!asked) return () => {};
  const page = byId("connect");
  const question = questionIn(link);
  snapshot?.close();
  if (!question) return () => page.replaceChildren(failureNote(DAMAGED_LINK));

  const own = (snapshot = new Snapshot());
  const { from, to, avoided } = question;
  // A search that is too large leaves the choices on show, so that it can be narrowed.
  const found = to && (await findPaths(question, own).catch((failure) => ([400, 413, 504].includes(failure.status) ? { paths: [], failure } : Promise.reject(failure))));
  const onPaths = to ? found.paths.flat().flatMap(({ property, head }) => [property, head]) : [];
  const names = await namesOf([from, to || from, ...avoided, ...onPaths], own);
  const nameOf = (term) => caption(term, names.get(term));
  const title = html("h1", {}, resourceLink(from, nameOf(from)), " to ", to ? resourceLink(to, nameOf(to)) : "…");
  const content = to ? answer(question, found, nameOf) : chooser(question, own);
  if (found?.failure) content[0] = failureNote(found.failure.message);
  return () => {
    page.replaceChildren(card(title, content));
    byId("other-end")?.focus();
  };
}
