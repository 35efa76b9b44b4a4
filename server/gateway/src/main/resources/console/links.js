// Links that fill the editor. Running their text is up to whoever opens them.

import { byId, html } from "./dom.js";
import { replaceText } from "./drafts.js";
import { editor, edits } from "./editor.js";
import { notify } from "./notices.js";

export const linkTo = (text) => `#query/${encodeURIComponent(text)}`;

function textIn(link) {
  try {
    return decodeURIComponent(link);
  } catch {
    notify(html("span", {}, "That link is damaged, or was cut short. Ask for it again."));
    return "";
  }
}

export function follow(link) {
  history.replaceState(null, "", "#query");
  replaceText(textIn(link), true);
}

byId("share").addEventListener("click", () => {
  const link = new URL(linkTo(editor.getValue()), location).href;
  const field = html("input", { class: "link", readonly: "", value: link, "aria-label": "Link" });
  byId("shared").replaceChildren(field);
  field.select();
  navigator.clipboard?.writeText(link).catch(() => {});
});

edits.addEventListener("change", () => byId("shared").replaceChildren());
