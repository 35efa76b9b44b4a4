// The editor and its buttons.

import { form, json } from "./api.js";
import { button, byId, card, html, note } from "./dom.js";
import { classes, predicates } from "./names.js";
import { notify } from "./notices.js";
import { explanation } from "./plan.js";
import { results } from "./results.js";
import { beginning, isRepeat, sendUpdate } from "./updates.js";

const FIRST_QUERY = `SELECT ?graph ?subject ?predicate ?object
WHERE {
  GRAPH ?graph { ?subject ?predicate ?object }
}
LIMIT 20`;

let editor;
/** The run whose outcome has the place under the editor. */
let shown;
/** The offer to bring back the text that a link replaced. */
let draftOffer;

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
    const text = created.getValue();
    byId("outdated").hidden = !shown || shown.text === text;
    // A tab keeps its own text, and a new tab starts with the last that was edited.
    sessionStorage.setItem("query", text);
    if (text !== sessionStorage.getItem("linked")) localStorage.setItem("query", text);
  });
  offerDraft();
  return created;
}

const request = () => ({
  query: editor.getValue(),
  planner: byId("baseline").checked ? "baseline" : "learned",
});

function run() {
  const text = editor.getValue();
  if (editor.getQueryMode() !== "update") {
    start((signal) => results(request(), editor.getPrefixesFromQuery(), signal));
  } else if (!isRepeat(text)) {
    start(async (signal) => card(await sendUpdate(text, signal)), true);
  }
}

const explain = (analyze) => async (signal) =>
  explanation(await json("explain", { ...form({ ...request(), analyze }), signal }));

/** Frees the place under the editor. A query is stopped, and an update goes on among the notices. */
export function clearOutcome() {
  const former = shown;
  shown = undefined;
  if (former?.isUpdate && !former.ended) {
    former.notice = notify(beginning(former.text), note("Running…"), button("Stop waiting", () => former.stop.abort()));
  } else {
    former?.stop.abort();
  }
  byId("stop").disabled = true;
  byId("outdated").hidden = true;
  byId("outcome").replaceChildren();
}

async function start(work, isUpdate = false) {
  clearOutcome();
  const own = (shown = { text: editor.getValue(), isUpdate, stop: new AbortController() });
  byId("stop").disabled = false;
  byId("outcome").replaceChildren(note("Running…"));
  const outcome = await work(own.stop.signal).catch((failure) =>
    html("p", { class: "failure", role: "alert" }, failure.name === "AbortError" ? "Stopped." : failure.message),
  );
  own.ended = true;
  own.notice?.remove();
  if (isUpdate && (shown !== own || byId("query").hidden)) {
    notify(beginning(own.text), html("span", {}, outcome.textContent));
  }
  if (shown === own) {
    byId("stop").disabled = true;
    byId("outcome").replaceChildren(outcome);
  }
}

function offerDraft() {
  draftOffer?.remove();
  const draft = sessionStorage.getItem("draft");
  if (draft == null) return;
  const restore = () => {
    sessionStorage.removeItem("draft");
    replaceText(draft);
  };
  draftOffer = notify(beginning(draft), html("span", {}, "A link replaced this text."), button("Bring it back", restore));
  draftOffer.lastChild.addEventListener("click", () => sessionStorage.removeItem("draft"));
}

/** Keeps what the user wrote, unless it came from a link too. */
function replaceText(text, isLinked = false) {
  const former = editor.getValue();
  if (![text, "", FIRST_QUERY, sessionStorage.getItem("linked")].includes(former)) {
    sessionStorage.setItem("draft", former);
  }
  if (isLinked) sessionStorage.setItem("linked", text);
  clearOutcome();
  editor.setValue(text);
  offerDraft();
}

function textIn(link) {
  try {
    return decodeURIComponent(link);
  } catch {
    notify(html("span", {}, "That link is damaged, or was cut short. Ask for it again."));
    return "";
  }
}

byId("run").addEventListener("click", run);
byId("explain").addEventListener("click", () => start(explain(false)));
byId("analyze").addEventListener("click", () => start(explain(true)));
byId("stop").addEventListener("click", () => shown.stop.abort());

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
    replaceText(textIn(linked), true);
  }
};
