// Shows the page that the address names, and keeps it current.

import { token } from "./api.js";
import { clientsPage } from "./clients.js";
import { connectPage } from "./connect.js";
import { copiesPage } from "./copies.js";
import { dataPage } from "./data.js";
import { byId } from "./dom.js";
import "./health.js";
import { namedPage } from "./named.js";
import { clearOutcome } from "./outcome.js";
import { queryPage } from "./query.js";
import { redraw } from "./redraw.js";
import { resourcePage } from "./resource.js";
import { runningPage } from "./running.js";
import { listenToSearchBox, searchPage } from "./search.js";
import { shapesPage } from "./shapes.js";
import { storesPage } from "./stores.js";
import { signIn, user, users } from "./user.js";
import { viewsPage } from "./views.js";
import { restoreScrolling } from "./visit.js";

const REFRESH_MILLIS = 2000;

/** Each fetches what it needs, and returns a function that draws it. */
const pages = {
  query: queryPage,
  search: searchPage,
  resource: resourcePage,
  connect: connectPage,
  data: dataPage,
  named: namedPage,
  shapes: shapesPage,
  stores: storesPage,
  copies: copiesPage,
  views: viewsPage,
  running: runningPage,
  clients: clientsPage,
};

let turn = 0;
let timer;
let actionFailed = false;

function showProblem(text) {
  byId("problem").textContent = text;
  byId("problem").hidden = !text;
}

async function act(action) {
  const failure = await action().then(() => null, (error) => error);
  actionFailed = false;
  await refresh(false);
  actionFailed = failure != null;
  if (failure) showProblem(failure.message);
}

/** With `arrived`, the address has just changed. */
async function refresh(asked, arrived = false) {
  const own = ++turn;
  clearTimeout(timer);
  const [named, argument] = location.hash.slice(1).split("/");
  const name = Object.hasOwn(pages, named) ? named : "query";
  for (const page of Object.keys(pages)) if (page !== name) byId(page).hidden = true;
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#${name}` ? "page" : null;
  document.body.classList.toggle("loading", asked);
  if (arrived) document.title = "Hindsight";
  if (asked) actionFailed = false;
  if (asked || !document.hidden) {
    try {
      const draw = await pages[name](act, argument, asked || byId(name).hidden);
      if (own !== turn) return;
      byId(name).hidden = false;
      redraw(byId(name), draw, asked);
      if (arrived) restoreScrolling();
      if (!actionFailed) showProblem("");
    } catch (failure) {
      if (own !== turn) return;
      showProblem(failure.message);
      // What is on show is out of date, or was another token's.
      byId(name).hidden = true;
      // Asking again with the same token would only fill the audit log.
      if (failure.status === 401 || failure.status === 403) return;
    } finally {
      if (own === turn) document.body.classList.remove("loading");
    }
  }
  timer = setTimeout(refresh, REFRESH_MILLIS, false);
}

const showLimit = () => (byId("limited").hidden = user()?.readsAll !== false);
users.addEventListener("change", showLimit);
showLimit();

byId("token").value = token();
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(byId("token").value);
  clearOutcome();
  refresh(true);
});
byId("shape-filter").addEventListener("input", () => refresh(true));
addEventListener("hashchange", () => refresh(true, true));
listenToSearchBox(() => refresh(true, true));
refresh(true);
