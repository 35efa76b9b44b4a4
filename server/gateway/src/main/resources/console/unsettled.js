// The updates that someone may take for not applied, and so run again.

import { button, html } from "./dom.js";
import { keepDraft } from "./drafts.js";
import { gist, notify, notifyOf, quoted } from "./notices.js";
import { withdrawFailure } from "./outcome.js";
import { digest, keep, Records } from "./records.js";
import { awaited, isAwaitedInAnotherTab, isRunning, KEY, settle } from "./tries.js";
import { isOwn, owner } from "./user.js";

export const STILL_RUNNING = "It is still running, and can be stopped in its tab or on the Running page.";
const CARRIED = "#unsettled/";
/** Browsers follow no longer link. */
const MOST_LINK_CHARACTERS = 1_000_000;
const MOST_SETTLED = 200;

/**
 * By the text's digest and the key:
 *
 * - `key`, `ended`: the first try's key, and how many tries are known never to apply.
 * - `sender`, `text`: of a text that is too long only the gist is left, and none once it is settled.
 * - `state`: none while it is open. An "applied" one stays to stop a Run of its text in each tab. An
 *   "unapplied" one stays since a Run must go on with its keys: a page elsewhere may have done so.
 * - `report`: the outcome, if it came while its sender was signed out.
 * - `told`: when its sender was first told under the editor that it was applied.
 */
export const unsettled = new Records("unsettled update");

if (!sessionStorage.getItem("opened")) keep(sessionStorage, "opened", Date.now());

/** The open ones that this tab has shown, by id. */
const shown = new Map();

const abridged = (update) => ({ ...update, text: gist(update.text) });
const isOf = (id, text) => `${id} `.startsWith(`${digest(text)} `);
const verdictOf = ({ state }) => (state === "applied" ? "The update was applied." : "The update was not applied.");

export const idOf = (text, key) => `${digest(text)} ${key}`;

export function record(id, update) {
  shown.delete(id);
  const kept = update.state && !update.report ? { ...update, text: "" } : update;
  unsettled.set(id, { ...kept, changed: Date.now() }, abridged(kept));
  const settled = [...unsettled.all()].filter(([, each]) => each.state && !each.report);
  settled.sort(([, a], [, b]) => b.changed - a.changed);
  for (const [old] of settled.slice(MOST_SETTLED)) unsettled.delete(old);
}

/** Notes that this tab's user has been told that an update was applied. */
export function recordAsTold(id, update) {
  keep(sessionStorage, `told ${owner()} ${id}`, "");
  record(id, isOwn(update.sender) ? { ...update, told: update.told ?? Date.now(), report: undefined } : update);
}

/** A tab that was opened after the telling has never shown the doubt. */
const isKnown = (id, { told }) =>
  sessionStorage.getItem(`told ${owner()} ${id}`) != null || told < Number(sessionStorage.getItem("opened"));

/** The records that a Run of a text must heed. */
export const earlierTries = (text) =>
  [...unsettled.all()].filter(
    ([id, update]) =>
      isOf(id, text) && (update.state === "applied" ? !isKnown(id, update) : !update.state || isOwn(update.sender)),
  );

async function findOut(id, update, status) {
  status.textContent = "Asking…";
  try {
    if (await isRunning(update)) {
      status.textContent = STILL_RUNNING;
      return;
    }
    const settled = await settle(update);
    record(id, settled);
    if (settled.state !== "applied" && isOf(id, update.text)) keepDraft(update.text, verdictOf(settled));
    else if (isOwn(update.sender)) notify(quoted(update.text), html("span", {}, verdictOf(settled)));
  } catch (failure) {
    status.textContent = `That failed: ${failure.message}.`;
  }
}

/** The end of a link that takes them to another gateway's page, which has a storage of its own. */
export function carryingUnsettled() {
  const all = [...unsettled.all()]
    .filter(([id, update]) => !isKnown(id, update))
    .map(([id, { key, ended, sender, text, state }]) => [id, { key, ended, sender, state, text: isOwn(sender) ? text : "" }]);
  // The page of release 0.5.0 passes over dated keys, so the empty entry has it warn of them.
  const link = (cut) => `${CARRIED}dated&${new URLSearchParams(all.map(([id, update]) => [id, JSON.stringify(cut(update))]))}`;
  if (all.length === 0) return undefined;
  const whole = link((update) => update);
  return whole.length < MOST_LINK_CHARACTERS ? whole : link(abridged);
}

function takeCarried() {
  for (const [id, json] of new URLSearchParams(location.hash.slice(CARRIED.length))) {
    if (id === "dated") continue;
    try {
      const { key, ended = 0, sender, text, applied, state = applied ? "applied" : undefined } = JSON.parse(json);
      const known = unsettled.all().get(id);
      const isNews = !known || (known.state !== "applied" && (state === "applied" || ended >= (known.ended ?? 0)));
      if (!KEY.test(key) || !Number.isInteger(ended)) throw new SyntaxError();
      if (isNews) record(id, { key, ended, sender, text: String(text) || (known?.text ?? ""), state });
    } catch {
      notify(html("span", {}, "That link is damaged, so an update that it names could apply twice here."));
    }
  }
  history.replaceState(null, "", "#query");
}

/** A notice that another tab has settled gives way to the outcome, and does not just vanish. */
function tellOfSettled() {
  const all = unsettled.all();
  for (const [id, { text, sender }] of shown) {
    const now = all.get(id);
    if (now && !now.state) continue;
    shown.delete(id);
    if (now && !now.report && isOwn(sender)) notify(quoted(text), html("span", {}, verdictOf(now)));
  }
}

function noticeOf(id, update) {
  if (awaited.has(update.key) || (update.state && !update.report)) return null;
  if (!isOwn(update.sender)) {
    const outcome = { applied: "was applied", unapplied: "was not applied" }[update.state] ?? "may have been applied";
    return html("span", {}, `An update that was sent with another token ${outcome}.`);
  }
  if (update.report) {
    return [quoted(update.text), html("span", {}, update.report), button("Dismiss", () => record(id, { ...update, report: undefined }))];
  }
  // This has the tab that waits for it leave the outcome for this one.
  if (!shown.has(id)) isAwaitedInAnotherTab(update.key);
  shown.set(id, update);
  const status = html("span", { role: "status" });
  return [
    quoted(update.text),
    html("span", {}, "No answer has come, so the update may have been applied."),
    button("Find out", () => findOut(id, update, status)),
    button("Forget it", () => unsettled.delete(id)),
    status,
  ];
}

// Release 0.5.0 marked them so.
for (const [id, { applied, ...update }] of unsettled.all()) if (applied) record(id, { ...update, state: "applied" });
if (location.hash.startsWith(CARRIED)) takeCarried();
const isOpen = (key) => unsettled.all().values().some((update) => update.key === key && !update.state);
unsettled.addEventListener("change", () => withdrawFailure(({ key }) => key && !isOpen(key)));
unsettled.addEventListener("change", tellOfSettled);
notifyOf(unsettled, noticeOf);
