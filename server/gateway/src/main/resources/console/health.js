// Says whether the gateway answers and which nodes are down, whatever the page is waiting for.

import { call, json, token } from "./api.js";
import { byId, html } from "./dom.js";
import { show } from "./redraw.js";
import { carryingUnsettled, unsettled } from "./unsettled.js";
import { users } from "./user.js";

const PAUSE_MILLIS = 2000;
const SILENCE_MILLIS = 3000;
const SURVEY_MILLIS = 15_000;

/** Those that are up. They are asked for all along, since a gateway that hangs cannot name the others. */
let gateways = [];
let refusedToken;
let silent = false;
let reported;

async function learnGateways() {
  const asker = token();
  if (refusedToken === asker) return;
  try {
    ({ answering: gateways } = await json("nodes", { signal: AbortSignal.timeout(SURVEY_MILLIS) }));
  } catch (failure) {
    if (failure.status === 401 || failure.status === 403) refusedToken = asker;
  }
}

function report(state, kind, detail) {
  reported = [state, kind, detail];
  Object.assign(byId("health"), { textContent: state, className: `chip ${kind}`, title: detail });
  const others = kind === "bad" ? gateways.filter((url) => url !== location.origin) : [];
  const links = others.map((url) => [" ", html("a", { href: `${url}/${carryingUnsettled() ?? location.hash}` }, url)]);
  show(byId("outage"), html("span", {}, detail, others.length > 0 && " Other gateways:", links));
  byId("outage").hidden = !detail;
}

// The links carry them.
for (const source of [unsettled, users]) source.addEventListener("change", () => reported && report(...reported));

/** Readiness may take seconds in an outage, so liveness is asked on its own. */
async function checkAlive() {
  silent = await call("health", { signal: AbortSignal.timeout(SILENCE_MILLIS) }).then(() => false, () => true);
  if (silent) report("no answer", "bad", "This gateway does not answer, so the page is out of date.");
}

async function checkReady() {
  const learning = learnGateways();
  try {
    const { degraded, down } = await json("ready", { signal: AbortSignal.timeout(SURVEY_MILLIS) }).finally(() => learning);
    if (degraded) report("degraded", "pinned", down ? `Not ready: ${down.join(", ")}.` : "A node is not ready.");
    else report("ready", "good", "");
  } catch (failure) {
    if (!silent) report("not ready", "bad", `${failure.message}.`);
  }
}

for (const check of [checkAlive, checkReady]) {
  const repeat = async () => {
    if (!document.hidden) await check();
    setTimeout(repeat, PAUSE_MILLIS);
  };
  repeat();
}
