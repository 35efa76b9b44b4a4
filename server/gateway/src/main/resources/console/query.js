// The Query page: what its buttons send.

import { form, json } from "./api.js";
import { byId, card } from "./dom.js";
import { editor, openEditor } from "./editor.js";
import { explanation } from "./explanation.js";
import { follow } from "./links.js";
import { showOutcome } from "./outcome.js";
import { results } from "./results.js";
import { isRepeat, sendUpdate } from "./updates.js";

const isUpdate = () => editor.getQueryMode() === "update";

const request = () => ({
  [isUpdate() ? "update" : "query"]: editor.getValue(),
  planner: byId("baseline").checked ? "baseline" : "learned",
  ...(byId("reasoning").checked && !isUpdate() && { reasoning: true }),
});

function run() {
  const text = editor.getValue();
  if (!isUpdate()) {
    showOutcome((signal) => results(request(), editor.getPrefixesFromQuery(), signal));
  } else if (!isRepeat(text)) {
    showOutcome(async (signal) => card(await sendUpdate(text, signal)), true);
  }
}

const explain = (analyze) => async (signal) =>
  explanation(await json("explain", { ...form({ ...request(), analyze }), signal }));

byId("run").addEventListener("click", run);
byId("explain").addEventListener("click", () => showOutcome(explain(false)));
byId("analyze").addEventListener("click", () => showOutcome(explain(true)));

export const queryPage = (act, link) => () => {
  openEditor(run);
  if (link) follow(link);
};
