// The console's own queries. Terms reach them only as bindings, so no text is ever read as SPARQL.

import { brokeOff, call, form } from "./api.js";

const TIMEOUT_SECONDS = 60;

/** JSON's escapes are all N-Triples' too. */
export const stringTerm = (text) => JSON.stringify(text.toWellFormed());

/** Reads at one version, which its first answer fixes. So await that one before asking more. */
export class Snapshot {
  version;
  #stop = new AbortController();

  /** Gives an object for each row. Terms are written as in N-Triples, and an unbound one is "". */
  async select(query, bindings) {
    const fields = { query, format: "tsv", timeout: TIMEOUT_SECONDS };
    for (const [name, term] of Object.entries(bindings)) fields[`$${name}`] = term;
    if (this.version) fields.version = this.version;
    const response = await call("sparql", { ...form(fields), signal: this.#stop.signal });
    this.version ??= response.headers.get("Hindsight-Version");
    const text = await response.text().catch(brokeOff);
    const [names, ...rows] = text.split("\n").slice(0, -1).map((line) => line.split("\t"));
    return rows.map((row) => Object.fromEntries(names.map((name, index) => [name.slice(1), row[index]])));
  }

  /** Cancels its queries. */
  close() {
    this.#stop.abort();
  }
}
