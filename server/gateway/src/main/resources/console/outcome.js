// The place under the editor, which shows one run at a time.

import { button, byId, failureNote, html, note } from "./dom.js";
import { editor, edits } from "./editor.js";
import { notify, quoted } from "./notices.js";
import { isOwn, owner } from "./user.js";

let shown;

/** Frees the place. A query is stopped, and an update goes on among the notices. */
export function clearOutcome() {
  const former = shown;
  shown = undefined;
  if (former?.isUpdate && !former.ended) {
    const stop = button("Stop it", () => former.stop.abort());
    if (isOwn(former.sender)) former.notice = notify(quoted(former.text), note("Running…"), stop);
  } else {
    former?.stop.abort();
  }
  byId("stop").disabled = true;
  byId("outdated").hidden = true;
  byId("outcome").replaceChildren();
}

/** Takes away a failure that is no longer true. */
export const withdrawFailure = (isOver) => shown?.failure && isOver(shown.failure) && clearOutcome();

/** `work` takes the Stop button's signal, and gives the element to show. */
export async function showOutcome(work, isUpdate = false) {
  clearOutcome();
  const own = (shown = { text: editor.getValue(), sender: owner(), isUpdate, stop: new AbortController() });
  byId("stop").disabled = false;
  byId("outcome").replaceChildren(note("Running…"));
  const outcome = await work(own.stop.signal).catch((failure) => {
    own.failure = failure;
    return failureNote(failure.name === "AbortError" ? "Stopped." : failure.message);
  });
  own.ended = true;
  own.notice?.remove();
  if (isUpdate && isOwn(own.sender) && (shown !== own || byId("query").hidden)) {
    notify(quoted(own.text), html("span", {}, outcome.textContent));
  }
  if (shown === own) {
    byId("stop").disabled = true;
    byId("outcome").replaceChildren(outcome);
  }
}

byId("stop").addEventListener("click", () => shown.stop.abort());
edits.addEventListener("change", () => (byId("outdated").hidden = !shown || shown.text === editor.getValue()));
