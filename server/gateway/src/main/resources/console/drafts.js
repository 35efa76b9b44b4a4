// The user's own texts that have left the editor. Each stays until it is brought back or discarded.

import { json, token } from "./api.js";
import { button, html } from "./dom.js";
import { ownText, setText } from "./editor.js";
import { notifyOf, quoted } from "./notices.js";
import { clearOutcome } from "./outcome.js";
import { digest, Records } from "./records.js";
import { isOwn, learnUser, owner } from "./user.js";

const drafts = new Records("draft");

const isOwnDraft = ({ author }) => author != null && isOwn(author);

export function keepDraft(text, why) {
  const [same] = [...drafts.all()].find(([, draft]) => draft.text === text && isOwnDraft(draft)) ?? [];
  drafts.set(same ?? `${Date.now()} ${digest(text)}`, { text, why, author: owner() });
}

export function replaceText(text, isLinked = false) {
  const own = ownText();
  if (own != null && own !== text) keepDraft(own, "This text was replaced.");
  clearOutcome();
  setText(text, isLinked && own !== text);
}

notifyOf(drafts, (id, { text, why, author }) => isOwnDraft({ author }) && [
  quoted(text),
  html("span", {}, why),
  button("Bring it back", () => {
    replaceText(text);
    drafts.delete(id);
    location.hash = "#query";
  }),
  button("Discard", () => drafts.delete(id)),
]);

/**
 * Release 0.4.0 kept texts with no author. They go to the user of a tab that has shown them already,
 * or to anyone where no tokens are in use. To all others they stay hidden.
 */
async function adoptTextsWithNoAuthor() {
  const inTab = sessionStorage.getItem("query");
  const last = inTab ?? localStorage.getItem("query");
  const old = [...drafts.all()].filter(([, draft]) => draft.author == null);
  if (last == null && old.length === 0) return;
  const tokensOfOpenGateway = token() ? null : (await json("tokens").catch(() => null))?.tokens;
  const isTheirs = inTab == null ? tokensOfOpenGateway?.length === 0 : token() || tokensOfOpenGateway;
  if (!isTheirs) return;
  await learnUser();
  for (const [id, draft] of old) drafts.set(id, { ...draft, author: owner() });
  if (last) keepDraft(last, "This text was in the editor before the upgrade.");
  for (const storage of [sessionStorage, localStorage]) if (storage.getItem("query") === last) storage.removeItem("query");
}

adoptTextsWithNoAuthor();
