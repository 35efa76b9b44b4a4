// Whose page this is. The browser keeps each user's texts apart, and shows them to nobody else.

import { json, setToken, token } from "./api.js";
import { digest } from "./records.js";

const PATIENCE_MILLIS = 10_000;
const RETRY_MILLIS = 3000;

/** Fires "change". */
export const users = new EventTarget();

const entry = () => `user ${digest(token())}`;

/** `{ id, readsAll }`, if the gateway has said whose the token is. */
export const user = () => JSON.parse(sessionStorage.getItem(entry()));

/** The same for all tokens of one user, as far as that is known. Empty with no token. */
export const owner = () => token() && (user()?.id ?? digest(token()));

/** Whether something that was kept for an owner is this user's. */
export const isOwn = (kept = "") => kept === owner() || kept === digest(token());

/** Whether what is typed here is nobody's yet: there is no token, or it was refused as it was entered. */
export const isNobody = () => !token() || sessionStorage.getItem("refused") === entry();

/** Asks until the gateway says whose the token is, or refuses it. */
export async function learnUser(isJustEntered = false) {
  const name = entry();
  if (!token() || user()) return;
  try {
    const caller = await json("caller", { signal: AbortSignal.timeout(PATIENCE_MILLIS) });
    sessionStorage.setItem(name, JSON.stringify(caller));
    sessionStorage.removeItem("refused");
  } catch ({ status }) {
    if (status !== 401) setTimeout(learnUser, RETRY_MILLIS);
    else if (isJustEntered) sessionStorage.setItem("refused", name);
  }
  users.dispatchEvent(new Event("change"));
}

export function signIn(next) {
  setToken(next);
  users.dispatchEvent(new Event("change"));
  learnUser(true);
}

learnUser();
