// Asks the cluster what became of an update.
//
// An update may be tried again from any tab, and from another gateway's page, which shares no storage
// with this one. So all its tries have keys that follow from the first, and the cluster keeps count.
// To end a try, an empty update is sent under its key. A key goes with one content only, so either
// that is refused, and the try was applied, or it takes the key, and the try never will be. A key is
// used only once all before it were taken like that, so at most one try is ever applied.

import { call, form, json } from "./api.js";
import { isOwn } from "./user.js";

const EMPTY_UPDATE = "INSERT DATA {} # The console settles an update whose answer was lost.";
const NOT_YET = "the update has not been applied so far, but only a token that may write can make that final";
const PATIENCE_MILLIS = 10_000;
const TAB_MILLIS = 300;
/** The gateway lists no more of a running request. */
const LISTED_CHARACTERS = 2000;

/** Release 0.5.0 made the keys of four numbers. */
export const KEY = /^([\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}|\d+(-\d+){3})$/;

const hex = (number, digits) => number.toString(16).padStart(digits, "0");

/** A UUID of version 7. Since it has a date, the cluster never takes a key that it has forgotten for a new one. */
export function newKey() {
  const time = hex(Date.now(), 12);
  const [a, b, c, d] = crypto.getRandomValues(new Uint16Array(4));
  return `${time.slice(0, 8)}-${time.slice(8)}-7${hex(a >> 4, 3)}-${hex(0x8000 | (b >> 2), 4)}-${hex(c, 4)}${hex(d, 4)}0000`;
}

/** The key of the try that comes after so many `ended` ones. */
const keyOf = ({ key, ended = 0 }) => (ended === 0 ? key : key.replace(/(0000)?$/, hex(ended, 4)));

export const post = (text, update, signal) =>
  call("update", { ...form({ update: text }), headers: { "Idempotency-Key": keyOf(update) }, signal });

/** Gives the update as `applied`, or else with all its tries `ended`. If it throws, nothing is known. */
export async function settle(update) {
  for (let ended = update.ended ?? 0; ; ended++) {
    // Keys are per user, so to any other the update would seem not to be applied.
    if (!isOwn(update.sender)) throw new Error("it needs the token that the update was sent with");
    try {
      const response = await post(EMPTY_UPDATE, { ...update, ended }, AbortSignal.timeout(PATIENCE_MILLIS));
      // A proxy's sign-in page is a success too, but is not JSON.
      await response.json();
      // Whoever has ended this try before may have gone on to the next.
      if (!response.headers.has("Hindsight-Repeat")) return { ...update, ended: ended + 1, state: "unapplied" };
    } catch (failure) {
      if (failure.reason === "IDEMPOTENCY_KEY_USED") return { ...update, state: "applied" };
      throw failure.reason === "IDEMPOTENCY_KEY_UNUSED" ? new Error(NOT_YET) : failure;
    }
  }
}

/** The first keys of the updates whose answers this tab still waits for. */
export const awaited = new Set();

/** Those of them that another tab has asked about, or has shown as open. */
export const doubted = new Set();

const tabs = new BroadcastChannel("awaited updates");
tabs.addEventListener("message", ({ data: { asked } }) => {
  if (!awaited.has(asked)) return;
  doubted.add(asked);
  tabs.postMessage({ awaited: asked });
});

export const isAwaitedInAnotherTab = (key) =>
  new Promise((answer) => {
    const signal = AbortSignal.timeout(TAB_MILLIS);
    signal.addEventListener("abort", () => answer(false));
    tabs.addEventListener("message", ({ data }) => data.awaited === key && answer(true), { signal });
    tabs.postMessage({ asked: key });
  });

/** Whether a try is still under way, which to settle would cancel. */
export async function isRunning({ key, text }) {
  if (await isAwaitedInAnotherTab(key)) return true;
  // The tab may be on another gateway's page.
  const { queries } = await json("queries/all", { signal: AbortSignal.timeout(PATIENCE_MILLIS) }).catch(() => ({ queries: [] }));
  const start = text.slice(0, LISTED_CHARACTERS);
  return start !== "" && queries.some((query) => query.state !== "cancelled" && query.text === start);
}
