// The user's own texts that have left the editor. Each stays until it is brought back or discarded.

import { button, html } from "./dom.js";
import { ownText, setText } from "./editor.js";
import { notifyOf, quoted } from "./notices.js";
import { clearOutcome } from "./outcome.js";
import { digest, Records } from "./records.js";
import { isOwn, owner } from "./user.js";

const drafts = new Records("draft");

export function keepDraft(text, why) {
  const [same] = [...drafts.all()].find(([, draft]) => draft.text === text && isOwn(draft.author)) ?? [];
  drafts.set(same ?? `${Date.now()} ${digest(text)}`, { text, why, author: owner() });
}

export function replaceText(text, isLinked = false) {
  const own = ownText();
  if (own != null && own !== text) keepDraft(own, "This text was replaced.");
  clearOutcome();
  setText(text, isLinked && own !== text);
}

notifyOf(drafts, (id, { text, why, author }) => isOwn(author) && [
  quoted(text),
  html("span", {}, why),
  button("Bring it back", () => {
    replaceText(text);
    drafts.delete(id);
    location.hash = "#query";
  }),
  button("Discard", () => drafts.delete(id)),
]);
