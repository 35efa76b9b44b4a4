// The editor and its buttons.

import { call, form, json } from "./api.js";
import { byId, card, html, note } from "./dom.js";
import { classes, predicates } from "./names.js";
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

/** A link only fills the editor. Running its text is up to whoever opens it. */
export const linkTo = (text) => `#query/${encodeURIComponent(text)}`;

/** Completes in the places where one of YASGUI's own completers would, but from the data. */
function completeFrom(place, names) {
  Yasgui.Yasqe.forkAutocompleter(place, {
    name: `our-${place}`,
    get: async (_, { autocompletionString: typed = "" }) => {
      const all = await names().catch(() => []);
      return [...new Set(all)].filter((iri) => iri.toLowerCase().includes(typed.toLowerCase()));
    },
  });
}

/** Only YASGUI's editor is used. Every setting that would have it call an address is replaced. */
function createEditor() {
  completeFrom("property", async () => Object.values(await predicates()).flat().map((each) => each.predicate));
  completeFrom("class", async () => (await classes()).map((each) => each.iri));
  Yasgui.Yasqe.defaults.autocompleters = ["prefixes", "variables", "our-property", "our-class"];
  const created = new Yasgui.Yasqe(byId("editor"), {
    value: sessionStorage.getItem("query") ?? localStorage.getItem("query") ?? FIRST_QUERY,
    persistenceId: null,
    prefixCcApi: "prefixes.json",
    requestConfig: { endpoint: "" },
    createShareableLink: null,
    consumeShareLink: null,
    showQueryButton: false,
    editorHeight: "200px",
    extraKeys: { "Ctrl-Enter": run, "Cmd-Enter": run },
  });
  created.on("change", () => {
    // A tab keeps its own text, and a new tab starts with the last that was edited.
    for (const storage of [sessionStorage, localStorage]) storage.setItem("query", created.getValue());
  });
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

byId("share").addEventListener("click", () => {
  const link = new URL(linkTo(editor.getValue()), location).href;
  const field = html("input", { class: "link", readonly: "", value: link, "aria-label": "Link" });
  byId("shared").replaceChildren(field);
  field.select();
  navigator.clipboard?.writeText(link).catch(() => {});
});

// The editor measures itself, so it is made once its page is on show.
export const queryPage = (act, linked) => () => {
  editor ??= createEditor();
  if (linked) {
    history.replaceState(null, "", "#query");
    editor.setValue(decodeURIComponent(linked));
  }
};
