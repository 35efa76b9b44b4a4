// The editor and its buttons.

import { call, form, json } from "./api.js";
import { byId, card, html, note } from "./dom.js";
import { explanation } from "./plan.js";
import { results } from "./results.js";

const FIRST_QUERY = `SELECT ?graph ?subject ?predicate ?object
WHERE {
  GRAPH ?graph { ?subject ?predicate ?object }
}
LIMIT 20`;

const DOUBLE_CLICK_MILLIS = 1000;

let editor;
let running;
/** The last update: its text and key, when it was last asked for or ended, and how far it got. */
let lastUpdate;

/** Only YASGUI's editor is used. Every setting that would have it call an address is replaced. */
function createEditor() {
  Yasgui.Yasqe.defaults.autocompleters = ["prefixes", "variables"];
  const created = new Yasgui.Yasqe(byId("editor"), {
    value: sessionStorage.getItem("query") ?? FIRST_QUERY,
    persistenceId: null,
    prefixCcApi: "prefixes.json",
    requestConfig: { endpoint: "" },
    createShareableLink: null,
    consumeShareLink: null,
    showQueryButton: false,
    editorHeight: "200px",
    extraKeys: { "Ctrl-Enter": run, "Cmd-Enter": run },
  });
  created.on("change", () => sessionStorage.setItem("query", created.getValue()));
  return created;
}

const request = () => ({
  query: editor.getValue(),
  planner: byId("baseline").checked ? "baseline" : "learned",
});

function run() {
  if (editor.getQueryMode() !== "update") {
    start((signal) => results(request(), editor.getPrefixesFromQuery(), signal));
    return;
  }
  const text = editor.getValue();
  const same = lastUpdate?.text === text ? lastUpdate : undefined;
  const now = performance.now();
  if (same && (same.state === "sent" || now - same.asked < DOUBLE_CLICK_MILLIS)) {
    same.asked = now;
    return;
  }
  // One that failed or was stopped may have been applied, so it is sent again with its key.
  const key = same?.state === "failed" ? same.key : crypto.getRandomValues(new Uint32Array(4)).join("-");
  const own = (lastUpdate = { text, key, asked: now, state: "sent" });
  start((signal) => update(own, signal));
}

async function update(own, signal) {
  try {
    const headers = { "Idempotency-Key": own.key };
    const response = await call("update", { ...form({ update: own.text }), headers, signal });
    own.state = "committed";
    return card(`Committed as version ${response.headers.get("Hindsight-Version")}.`);
  } catch (failure) {
    own.state = "failed";
    throw failure;
  } finally {
    own.asked = performance.now();
  }
}

const explain = (analyze) => async (signal) =>
  explanation(await json("explain", { ...form({ ...request(), analyze }), signal }));

async function start(work) {
  running?.abort();
  const own = (running = new AbortController());
  const stopped =
    editor.getQueryMode() === "update" ? "Stopped waiting. The update may have been applied." : "Stopped.";
  byId("stop").disabled = false;
  byId("outcome").replaceChildren(note("Running…"));
  const outcome = await work(own.signal).catch((failure) =>
    html("p", { class: "failure", role: "alert" }, failure.name === "AbortError" ? stopped : failure.message),
  );
  if (running === own) {
    byId("stop").disabled = true;
    byId("outcome").replaceChildren(outcome);
  }
}

byId("run").addEventListener("click", run);
byId("explain").addEventListener("click", () => start(explain(false)));
byId("analyze").addEventListener("click", () => start(explain(true)));
byId("stop").addEventListener("click", () => running.abort());

// The editor measures itself, so it is made once its page is on show.
export const queryPage = () => () => (editor ??= createEditor());
