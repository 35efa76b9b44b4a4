// Links that fill the editor. Running their text is up to whoever opens them.

import { byId, html } from "./dom.js";
import { replaceText } from "./drafts.js";
import { editor, edits } from "./editor.js";
import { notify } from "./notices.js";
import { DAMAGED_LINK, decoded } from "./visit.js";

export const linkTo = (text) => `#query/${encodeURIComponent(text)}`;

export const usesOf = (predicate) => `SELECT ?subject ?object\nWHERE {\n  ?subject <${predicate}> ?object\n}\nLIMIT 100`;

export function follow(link) {
  history.replaceState(null, "", "#query");
  const text = decoded(link);
  if (text == null) notify(html("span", {}, DAMAGED_LINK));
  replaceText(text ?? "", true);
}

/** Shows a link in a place, and copies it if the browser allows that. */
export function offerLink(place, link) {
  const field = html("input", { class: "link", readonly: "", value: link, "aria-label": "Link" });
  place.replaceChildren(field);
  field.select();
  navigator.clipboard?.writeText(link).catch(() => {});
}

byId("share").addEventListener("click", () => offerLink(byId("shared"), new URL(linkTo(editor.getValue()), location).href));

edits.addEventListener("change", () => byId("shared").replaceChildren());
