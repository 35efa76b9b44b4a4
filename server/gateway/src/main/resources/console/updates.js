// Sends an update, and says what became of it.

import { begin, close, earlierTries, leaveOpen, post, settle } from "./unsettled.js";
import { isOwn, learnUser } from "./user.js";

const OTHER_USER = "This text was sent with another user's token, and may have been applied. Apply it all the same?";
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
    await learnUser();
    await requireNotApplied(text);
    return await send(begin(text), signal);
  } finally {
    sent.delete(text);
    last = { text, asked: performance.now() };
  }
}

/** Whoever runs an unsettled update again may mean it once, or twice, so they must hear of the first. */
async function requireNotApplied(text) {
  const applied = await Promise.all(earlierTries(text).map(conclude)).catch((failure) => {
    throw new Error(`This was not sent, since an earlier try of it could not be settled: ${failure.message}.`);
  });
  if (applied.includes(true)) {
    throw new Error("This was not sent, since its earlier try was applied. Another Run would apply it a second time.");
  }
}

async function conclude(update) {
  const isWaived = !update.applied && !isOwn(update.sender) && confirm(OTHER_USER);
  const wasApplied = update.applied || (!isWaived && (await settle(update)));
  close(update);
  return wasApplied;
}

async function send(update, signal) {
  try {
    const report = await describeCommit(await post(update.text, update.key, signal));
    close(update);
    return report;
  } catch (failure) {
    if (isRefusal(failure)) {
      close(update);
      throw new Error(`The update was not applied: ${failure.message}`);
    }
    const cause = signal.aborted || failure.code === "CANCELLED" ? "it was cancelled" : failure.message;
    const wasApplied = await settle(update).catch(() => {
      leaveOpen(update);
      throw Object.assign(new Error(`The update's outcome did not arrive: ${cause}.`), { key: update.key });
    });
    close(update);
    if (wasApplied) return `The update was applied, though its answer did not arrive: ${cause}.`;
    throw new Error(`The update was not applied: ${cause}.`);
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
