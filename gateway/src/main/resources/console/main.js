// Shows the page that the address names, and keeps it current.

import { call, setToken, token } from "./api.js";
import { runningPage, storesPage } from "./cluster.js";
import { byId } from "./dom.js";
import { queryPage } from "./query.js";
import { shapesPage } from "./shapes.js";

const REFRESH_MILLIS = 2000;

/** Each fetches what it needs, and returns a function that draws it. */
const pages = { query: queryPage, shapes: shapesPage, stores: storesPage, running: runningPage };

let turn = 0;
let timer;
let actionFailed = false;

function showProblem(text) {
  byId("problem").textContent = text;
  byId("problem").hidden = !text;
}

/** Redrawing would take away a selection, the keyboard's place or a button that is being pressed. */
const isInUse = () =>
  !getSelection().isCollapsed || document.querySelector("main :active, main :is(a, button):focus-visible");

async function act(action) {
  const failure = await action().then(() => null, (error) => error);
  await refresh(true);
  actionFailed = failure != null;
  if (failure) showProblem(failure.message);
}

async function showHealth() {
  const failure = await call("ready").then(() => null, (error) => error);
  Object.assign(byId("health"), {
    textContent: failure ? "not ready" : "ready",
    className: `chip ${failure ? "bad" : "good"}`,
    title: failure?.message ?? "",
  });
}

async function refresh(asked) {
  const own = ++turn;
  clearTimeout(timer);
  const [named, argument] = location.hash.slice(1).split("/");
  const name = Object.hasOwn(pages, named) ? named : "query";
  for (const page of Object.keys(pages)) {
    if (page !== name) byId(page).hidden = true;
    document.querySelector(`nav [href="#${page}"]`).ariaCurrent = page === name ? "page" : null;
  }
  if (asked) actionFailed = false;
  if (asked || !document.hidden) {
    showHealth();
    try {
      const draw = await pages[name](act, argument);
      if (own !== turn) return;
      byId(name).hidden = false;
      if (asked || !isInUse()) draw();
      if (!actionFailed) showProblem("");
    } catch (failure) {
      if (own !== turn) return;
      showProblem(failure.message);
      // What is on show is out of date, or was another token's.
      byId(name).hidden = true;
    }
  }
  timer = setTimeout(refresh, REFRESH_MILLIS, false);
}

byId("token").value = token();
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(byId("token").value);
  byId("outcome").replaceChildren();
  refresh(true);
});
byId("shape-filter").addEventListener("input", () => refresh(true));
addEventListener("hashchange", () => refresh(true));
refresh(true);
