// Sends an update, and says what became of it.

import { token } from "./api.js";
import { awaited, doubted, isRunning, newKey, post, settle } from "./tries.js";
import { earlierTries, idOf, record, recordAsTold, STILL_RUNNING, unsettled } from "./unsettled.js";
import { isOwn, learnUser, owner } from "./user.js";

const OTHER_USER = "This text was sent with another user's token, and may have been applied. Apply it all the same?";
const TOO_OLD = "This text was sent too long ago for the cluster to tell whether it was applied. Apply it all the same?";
const DOUBLE_CLICK_MILLIS = 1000;
/** The statuses that any earlier try would have had too. */
const LASTING = [400, 403, 404, 405, 413, 414, 415];

/** The texts that are on their way, and the last one with the time when it was asked for or ended. */
const sent = new Set();
let last;

/** Whether this text is on its way, or is asked for by a second click. */
export function isRepeat(text) {
  const repeat = sent.has(text) || (last?.text === text && performance.now() - last.asked < DOUBLE_CLICK_MILLIS);
  last = { text, asked: performance.now() };
  return repeat;
}

/** Returns what to tell of the commit, or throws what to tell of the failure. */
export async function sendUpdate(text, signal) {
  sent.add(text);
  try {
    const asker = token();
    await learnUser();
    const earlier = await requireNotApplied(text);
    if (token() !== asker) throw new Error("This was not sent, since the token was changed.");
    const update = { key: earlier?.key ?? newKey(), ended: earlier?.ended ?? 0, sender: owner(), text };
    return await send(update, signal);
  } finally {
    sent.delete(text);
    last = { text, asked: performance.now() };
  }
}

/**
 * Whoever runs an unsettled update again may mean it once, or twice, so they must hear of the first.
 * Gives the update whose tries this one continues, if there is any.
 */
async function requireNotApplied(text) {
  const concluded = await Promise.all(earlierTries(text).map(conclude));
  const earlier = concluded.filter(Boolean);
  if (earlier.some(({ state }) => state === "applied")) {
    throw new Error("This was not sent, since its earlier try was applied. Another Run would apply it a second time.");
  }
  return earlier[0];
}

/** Gives the update as it is settled, or nothing if the user does without knowing. */
async function conclude([id, update]) {
  if (!update.state && !isOwn(update.sender) && confirm(OTHER_USER)) return unsettled.delete(id);
  if (!update.state && (await isRunning(update))) throw new Error(`This was not sent again. ${STILL_RUNNING}`);
  try {
    const settled = update.state === "applied" ? update : await settle(update);
    (settled.state === "applied" ? recordAsTold : record)(id, settled);
    return settled;
  } catch (failure) {
    if (failure.reason === "IDEMPOTENCY_KEY_TOO_OLD" && confirm(TOO_OLD)) return unsettled.delete(id);
    throw new Error(`This was not sent, since an earlier try of it could not be settled: ${failure.message}.`);
  }
}

async function send(update, signal) {
  const id = idOf(update.text, update.key);
  const asker = token();
  awaited.add(update.key);
  record(id, update);
  const { settled, report, isPlain } = await tryOnce(update, signal);
  awaited.delete(update.key);
  if (!settled) {
    unsettled.dispatchEvent(new Event("change"));
    throw Object.assign(new Error(report), { key: update.key });
  }
  const wasApplied = settled.state === "applied";
  if (!isOwn(update.sender)) record(id, { ...settled, report });
  else if (token() !== asker) record(id, settled);
  else if (isPlain && update.ended === 0 && !doubted.has(update.key)) unsettled.delete(id);
  else (wasApplied ? recordAsTold : record)(id, settled);
  doubted.delete(update.key);
  if (!wasApplied) throw new Error(report);
  return report;
}

/** `settled` is missing if the outcome is not known. `isPlain` is for a commit, or a refusal that any try would get. */
async function tryOnce(update, signal) {
  try {
    const report = await describeCommit(await post(update.text, update, signal));
    return { settled: { ...update, state: "applied" }, report, isPlain: true };
  } catch (failure) {
    if (isRefusal(failure)) {
      const report = `The update was not applied: ${failure.message}`;
      return { settled: { ...update, state: "unapplied" }, report, isPlain: LASTING.includes(failure.status) };
    }
    const cause = signal.aborted || failure.code === "CANCELLED" ? "it was cancelled" : failure.message;
    const settled = await settle(update).catch(() => undefined);
    const outcome = {
      applied: "The update was applied, though its answer did not arrive",
      unapplied: "The update was not applied",
    }[settled?.state];
    return { settled, report: `${outcome ?? "The update's outcome did not arrive"}: ${cause}.` };
  }
}

/** The browser may repeat a request by itself. The gateway's outcome allows for that, and a proxy's status does not. */
const isRefusal = ({ outcome, status, reason }) =>
  reason !== "IDEMPOTENCY_KEY_USED" && (outcome ? outcome === "WRITE_NOT_APPLIED" : LASTING.includes(status));

async function describeCommit(response) {
  const { ignoredFiles = [], ignoredKeys = [] } = await response.json();
  return [
    `Committed as version ${response.headers.get("Hindsight-Version")}.`,
    ...ignoredFiles.map((file) => `Skipped ${file}: its name gives no RDF syntax.`),
    ...ignoredKeys.map((name) => `Skipped the key "${name}": no @context defines it.`),
  ].join(" ");
}
