// Sends updates, and keeps the key of each until it is known what became of it.

import { call, form, token } from "./api.js";
import { html } from "./dom.js";
import { notify } from "./notices.js";

const DOUBLE_CLICK_MILLIS = 1000;
const SHOWN_CHARACTERS = 80;
/** The statuses that any earlier try would have had too. */
const LASTING = [400, 403, 404, 405, 413, 414, 415];
const UNSETTLED = "unsettled update ";
const CARRIED = "#unsettled/";
const ADVICE = "The update may have been applied. Run the same text again on this gateway, as the same user, and it is applied only once.";
const OTHER_TOKEN =
  "This text was sent with another token, and may have been applied. As another user you would apply it again. Send it?";

/** The texts that are on their way, and the last one with the time when it was asked for or ended. */
const sent = new Set();
let last;

/** Fires "change" when an update is sent or ends. */
export const updates = new EventTarget();

/** Stands for a text that is too long to store, or secret. The gateway refuses a key with another text. */
function print(text) {
  let hash = 0;
  for (let at = 0; at < text.length; at++) hash = (Math.imul(hash, 31) + text.charCodeAt(at)) | 0;
  return `${text.length} ${hash}`;
}

export const beginning = (text) =>
  html("code", {}, text.length > SHOWN_CHARACTERS ? `${text.slice(0, SHOWN_CHARACTERS)}…` : text);

/** Whether this text is on its way, or is asked for by a second click. */
export function isRepeat(text) {
  const repeat = sent.has(text) || (last?.text === text && performance.now() - last.asked < DOUBLE_CLICK_MILLIS);
  last = { text, asked: performance.now() };
  return repeat;
}

/** Returns what to tell of the commit, or throws what to tell of the failure. */
export async function sendUpdate(text, signal) {
  const entry = UNSETTLED + print(text);
  const earlier = JSON.parse(localStorage.getItem(entry));
  const sender = print(token());
  // Keys are per user, and only the gateway knows whose a token is.
  const sameSender = earlier?.sender === sender;
  if (earlier && !sameSender && !confirm(OTHER_TOKEN)) {
    throw new Error("The update was not sent. To settle the earlier try, run it with the token that it had.");
  }
  const key = earlier?.key ?? crypto.getRandomValues(new Uint32Array(4)).join("-");
  localStorage.setItem(entry, JSON.stringify({ key, sender, text: text.slice(0, SHOWN_CHARACTERS + 1) }));
  sent.add(text);
  updates.dispatchEvent(new Event("change"));
  try {
    const response = await call("update", { ...form({ update: text }), headers: { "Idempotency-Key": key }, signal });
    const { ignoredFiles = [], ignoredKeys = [] } = await response.json();
    const skipped = [
      ...ignoredFiles.map((file) => ` Skipped ${file}: its name gives no RDF syntax.`),
      ...ignoredKeys.map((name) => ` Skipped the key "${name}": no @context defines it.`),
    ];
    localStorage.removeItem(entry);
    const repeat = sameSender ? " This settles the earlier try of the same text: the two applied once." : "";
    return `Committed as version ${response.headers.get("Hindsight-Version")}.${repeat}${skipped.join("")}`;
  } catch (failure) {
    // A refusal of a repeat says nothing of the first try. The browser may repeat a request by itself,
    // which the gateway's outcome allows for, and a proxy's status does not.
    if (!earlier && (failure.outcome === "WRITE_NOT_APPLIED" || (LASTING.includes(failure.status) && !failure.outcome))) {
      localStorage.removeItem(entry);
      throw failure;
    }
    throw new Error(`${signal.aborted ? "Stopped waiting" : failure.message}. ${ADVICE}`);
  } finally {
    sent.delete(text);
    updates.dispatchEvent(new Event("change"));
    last = { text, asked: performance.now() };
  }
}

const unsettled = () => Object.keys(localStorage).filter((name) => name.startsWith(UNSETTLED));

/** The end of a link that takes the keys to another gateway's page, which has a storage of its own. */
export function carryingUnsettled() {
  const entries = unsettled().map((entry) => [entry, localStorage.getItem(entry)]);
  return entries.length > 0 ? `${CARRIED}${new URLSearchParams(entries)}` : undefined;
}

function takeCarried() {
  for (const [entry, json] of new URLSearchParams(location.hash.slice(CARRIED.length))) {
    try {
      const { key, sender, text } = JSON.parse(json);
      if (entry.startsWith(UNSETTLED) && /^[\d-]+$/.test(key) && !localStorage.getItem(entry)) {
        localStorage.setItem(entry, JSON.stringify({ key, sender, text: String(text) }));
      }
    } catch {
      notify(html("span", {}, "That link is damaged, so an update that it names could apply twice here."));
    }
  }
  history.replaceState(null, "", "#query");
}

if (location.hash.startsWith(CARRIED)) takeCarried();
for (const entry of unsettled()) {
  const notice = notify(
    beginning(JSON.parse(localStorage.getItem(entry)).text),
    html("span", {}, `No answer came. ${ADVICE}`),
    html("button", { click: () => (localStorage.removeItem(entry), notice.remove()) }, "Forget it"),
  );
}
