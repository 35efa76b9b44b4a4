// The editor, which keeps its text across reloads.

import { byId } from "./dom.js";
import { classes, predicates } from "./names.js";
import { keep } from "./records.js";
import { isNobody, isOwn, owner, users } from "./user.js";

const FIRST_QUERY = `SELECT ?graph ?subject ?predicate ?object
WHERE {
  GRAPH ?graph { ?subject ?predicate ?object }
}
LIMIT 20`;

/** YASGUI's, once it has been opened. */
export let editor;

/** Fires "change". */
export const edits = new EventTarget();

let author = owner();
let isNobodys = isNobody();
const slot = () => `query ${author}`;

const keptText = () => sessionStorage.getItem(slot()) ?? localStorage.getItem(slot()) ?? FIRST_QUERY;
let text = keptText();

/** The text, if the user wrote or changed it. */
export const ownText = () => (["", FIRST_QUERY, sessionStorage.getItem("linked")].includes(text) ? null : text);

export function setText(next, isLinked) {
  // The editor knows one kind of line end.
  const lines = next.replace(/\r\n?/g, "\n");
  if (isLinked) keep(sessionStorage, "linked", lines);
  else sessionStorage.removeItem("linked");
  if (editor) editor.setValue(lines);
  else noteText(lines);
}

/** A tab keeps its own text, and a new tab starts with the last that was edited. */
function noteText(next) {
  text = next;
  keep(sessionStorage, slot(), text);
  if (text !== sessionStorage.getItem("linked")) keep(localStorage, slot(), text);
  edits.dispatchEvent(new Event("change"));
}

// What was typed before a token was accepted goes along to its user.
users.addEventListener("change", () => {
  const isHandedOn = isNobodys || isOwn(author);
  isNobodys = isNobody();
  if (author === owner()) return;
  const goesAlong = isHandedOn && text !== FIRST_QUERY;
  if (isHandedOn) for (const storage of [sessionStorage, localStorage]) storage.removeItem(slot());
  author = owner();
  if (goesAlong) noteText(text);
  else setText(keptText(), false);
  editor?.clearHistory();
});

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
export function openEditor(run) {
  if (editor) return;
  completeFrom("property", async () => Object.values(await predicates()).flat().map((each) => each.predicate));
  completeFrom("class", async () => (await classes()).map((each) => each.iri));
  Yasgui.Yasqe.defaults.autocompleters = ["prefixes", "variables", "our-property", "our-class"];
  editor = new Yasgui.Yasqe(byId("editor"), {
    value: text,
    persistenceId: null,
    prefixCcApi: "prefixes.json",
    requestConfig: { endpoint: "" },
    createShareableLink: null,
    consumeShareLink: null,
    showQueryButton: false,
    editorHeight: "200px",
    extraKeys: { "Ctrl-Enter": run, "Cmd-Enter": run },
  });
  editor.on("change", () => noteText(editor.getValue()));
  // It measures itself, which it cannot do while its page is hidden.
  new ResizeObserver(() => editor.refresh()).observe(byId("editor"));
}

// A syntax error's tooltip would be cut off at the editor's edge, so it is lifted above the page.
byId("editor").addEventListener("mouseover", ({ target }) => {
  const tooltip = target.closest(".parseErrorIcon")?.querySelector(".yasqe_tooltip");
  if (!tooltip) return;
  const { left, bottom } = tooltip.parentElement.getBoundingClientRect();
  tooltip.style.setProperty("--tooltip-left", `${left}px`);
  tooltip.style.setProperty("--tooltip-top", `${bottom}px`);
  tooltip.popover = "manual";
  tooltip.togglePopover(true);
});
