// RDF terms as they are shown.

import { count, html } from "./dom.js";

const SHOWN_CHARACTERS = 2000;
const XSD = "http://www.w3.org/2001/XMLSchema#";
const ESCAPES = { t: "\t", n: "\n", r: "\r", b: "\b", f: "\f" };

function shorten(iri, prefixes) {
  const match = Object.entries({ ...prefixes, xsd: XSD }).find(([, namespace]) => iri.startsWith(namespace));
  return match ? `${match[0]}:${iri.slice(match[1].length)}` : iri;
}

/** Draws a term that is written as in N-Triples. */
export function term(text, prefixes) {
  if (text.startsWith("<")) {
    const iri = text.slice(1, -1);
    const link = /^https?:\/\//i.test(iri) ? { href: iri, target: "_blank", rel: "noopener noreferrer" } : {};
    return html("a", { class: "iri", title: iri, ...link }, shorten(iri, prefixes));
  }
  if (!text.startsWith('"')) return text;
  const end = text.lastIndexOf('"');
  const value = text
    .slice(1, end)
    .replace(/\\(?:u(....)|(.))/g, (_, code, letter) =>
      code ? String.fromCharCode(parseInt(code, 16)) : (ESCAPES[letter] ?? letter),
    );
  const suffix = text.slice(end + 1);
  const hidden = value.length - SHOWN_CHARACTERS;
  return [
    html("span", { class: "literal" }, value.slice(0, SHOWN_CHARACTERS)),
    hidden > 0 && html("small", {}, `and ${count(hidden)} more characters`),
    suffix && html("small", {}, suffix.startsWith("^^") ? shorten(suffix.slice(3, -1), prefixes) : suffix),
  ];
}
