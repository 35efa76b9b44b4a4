// Whose page this is. The browser keeps each user's texts apart, and shows them to nobody else.

import { json, setToken, token } from "./api.js";
import { digest } from "./records.js";

const PATIENCE_MILLIS = 10_000;

/** Fires "change". */
export const users = new EventTarget();

const entry = () => `user ${digest(token())}`;

/** `{ id, readsAll }`, if the gateway has said whose the token is. */
export const user = () => JSON.parse(sessionStorage.getItem(entry()));

/** The same for all tokens of one user, as far as that is known. Empty with no token. */
export const owner = () => token() && (user()?.id ?? digest(token()));

/** Whether something that was kept for an owner is this user's. */
export const isOwn = (kept = "") => kept === owner() || kept === digest(token());

export async function learnUser() {
  const name = entry();
  if (!token() || user()) return;
  const caller = await json("caller", { signal: AbortSignal.timeout(PATIENCE_MILLIS) }).catch(() => null);
  sessionStorage.setItem(name, JSON.stringify(caller));
  users.dispatchEvent(new Event("change"));
}

export function signIn(next) {
  setToken(next);
  users.dispatchEvent(new Event("change"));
  learnUser();
}

learnUser();
