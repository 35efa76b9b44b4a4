// Messages that stay, on every page.

import { button, byId, html } from "./dom.js";
import { isOwn, owner, users } from "./user.js";

const GIST_CHARACTERS = 80;
const PROLOGUE = /^(?:\s|#.*|(?:PREFIX[^<]*|BASE\s*)<[^>]*>)*/i;

/** Shows a message until it is dismissed or its user leaves, and returns its element. */
export function notify(...content) {
  const notice = html("div", { class: "card bar" }, content, button("Dismiss", () => notice.remove()));
  byId("notices").append(notice);
  const reader = owner();
  users.addEventListener("change", () => isOwn(reader) || notice.remove());
  return notice;
}

/** Shows a message for each record, for exactly as long as the record lasts. `content` may give none. */
export function notifyOf(records, content) {
  const place = byId("notices").appendChild(html("div", {}));
  const draw = () => {
    const messages = [...records.all()].map(([id, record]) => content(id, record)).filter(Boolean);
    place.replaceChildren(...messages.map((each) => html("div", { class: "card bar" }, each)));
  };
  for (const source of [records, users]) source.addEventListener("change", draw);
  draw();
}

/** The first words that say what a query or an update does. */
export function gist(text) {
  const words = (text.replace(PROLOGUE, "") || text).replace(/\s+/g, " ");
  return words.length > GIST_CHARACTERS ? `${words.slice(0, GIST_CHARACTERS)}…` : words;
}

/** A text's gist, which opens to show all of it. */
export const quoted = (text) => html("details", {}, html("summary", {}, html("code", {}, gist(text))), html("pre", {}, text));
