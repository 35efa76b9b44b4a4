// The updates of which it is not known whether they were applied.
//
// Each Run has an idempotency key of its own, and no text is ever sent under an old one. To settle
// an update, an empty one is sent under its key. A key goes with one content only, so either that is
// refused, and the update was applied, or it takes the key, and the update never will be.

import { call, form } from "./api.js";
import { button, html } from "./dom.js";
import { keepDraft } from "./drafts.js";
import { gist, notify, notifyOf, quoted } from "./notices.js";
import { withdrawFailure } from "./outcome.js";
import { digest, Records } from "./records.js";
import { isOwn, owner } from "./user.js";

const EMPTY_UPDATE = "INSERT DATA {} # The console settles an update whose answer was lost.";
const NOT_YET = "the update has not been applied so far, but only a token that may write can make that final";
const PATIENCE_MILLIS = 10_000;
const CARRIED = "#unsettled/";
/** Browsers follow no longer link. */
const MOST_LINK_CHARACTERS = 1_000_000;

/**
 * `{ key, sender, text }`, by the text's digest and the key. Of a text that is too long, only the gist is left.
 * One that is found to be `applied` stays without its text, to stop the next Run of that.
 */
export const unsettled = new Records("unsettled update");

/** The keys whose answers this tab still waits for. */
const awaited = new Set();

const abridged = (update) => ({ ...update, text: gist(update.text) });

export const post = (text, key, signal) =>
  call("update", { ...form({ update: text }), headers: { "Idempotency-Key": key }, signal });

/** Notes an update that is about to be sent. It gets no notice until `leaveOpen`. */
export function begin(text) {
  const update = { key: crypto.getRandomValues(new Uint32Array(4)).join("-"), sender: owner(), text };
  awaited.add(update.key);
  unsettled.set(`${digest(text)} ${update.key}`, update, abridged(update));
  return update;
}

export function leaveOpen(update) {
  awaited.delete(update.key);
  unsettled.dispatchEvent(new Event("change"));
}

export function close({ key }) {
  awaited.delete(key);
  for (const [id, update] of unsettled.all()) if (update.key === key) unsettled.delete(id);
}

const isOf = (id, text) => `${id} `.startsWith(`${digest(text)} `);

export const earlierTries = (text) => [...unsettled.all()].filter(([id]) => isOf(id, text)).map(([, update]) => update);

/** Returns whether the update was applied, which is final. If it throws, the update stays unsettled. */
export async function settle(update) {
  // Keys are per user, so to any other the update would seem not to be applied.
  if (!isOwn(update.sender)) throw new Error("it needs the token that the update was sent with");
  return post(EMPTY_UPDATE, update.key, AbortSignal.timeout(PATIENCE_MILLIS)).then(
    // A proxy's sign-in page is a success too, but is not JSON.
    (response) => response.json().then(() => false),
    (failure) => {
      if (failure.reason === "IDEMPOTENCY_KEY_USED") return true;
      throw failure.reason === "IDEMPOTENCY_KEY_UNUSED" ? new Error(NOT_YET) : failure;
    },
  );
}

async function findOut(id, update, status) {
  status.textContent = "Asking…";
  try {
    const wasApplied = await settle(update);
    const verdict = wasApplied ? "The update was applied." : "The update was not applied.";
    if (wasApplied) unsettled.set(id, { ...update, text: "", applied: true });
    else close(update);
    if (!wasApplied && isOf(id, update.text)) keepDraft(update.text, verdict);
    else notify(quoted(update.text), html("span", {}, verdict));
  } catch (failure) {
    status.textContent = `That failed: ${failure.message}.`;
  }
}

/** The end of a link that takes them to another gateway's page, which has a storage of its own. */
export function carryingUnsettled() {
  const all = [...unsettled.all()].map(([id, update]) => [id, isOwn(update.sender) ? update : { ...update, text: "" }]);
  const link = (cut) => CARRIED + new URLSearchParams(all.map(([id, update]) => [id, JSON.stringify(cut(update))]));
  if (all.length === 0) return undefined;
  const whole = link((update) => update);
  return whole.length < MOST_LINK_CHARACTERS ? whole : link(abridged);
}

function takeCarried() {
  for (const [id, json] of new URLSearchParams(location.hash.slice(CARRIED.length))) {
    try {
      const { key, sender, text, applied } = JSON.parse(json);
      const update = { key, sender, text: String(text), applied };
      if (/^\d+(-\d+){3}$/.test(key) && !unsettled.all().has(id)) unsettled.set(id, update, abridged(update));
    } catch {
      notify(html("span", {}, "That link is damaged, so an update that it names could apply twice here."));
    }
  }
  history.replaceState(null, "", "#query");
}

if (location.hash.startsWith(CARRIED)) takeCarried();
const isOpen = (key) => unsettled.all().values().some((update) => update.key === key && !update.applied);
unsettled.addEventListener("change", () => withdrawFailure(({ key }) => key && !isOpen(key)));
notifyOf(unsettled, (id, update) => {
  if (awaited.has(update.key) || update.applied) return null;
  if (!isOwn(update.sender)) return html("span", {}, "An update that was sent with another token may have been applied.");
  const status = html("span", { role: "status" });
  return [
    quoted(update.text),
    html("span", {}, "No answer has come, so the update may have been applied."),
    button("Find out", () => findOut(id, update, status)),
    button("Forget it", () => close(update)),
    status,
  ];
});
