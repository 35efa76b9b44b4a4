// RDF terms as they are shown. They come written as in N-Triples.

import { count, html } from "./dom.js";

const SHOWN_CHARACTERS = 2000;
export const XSD = "http://www.w3.org/2001/XMLSchema#";
export const TYPE = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
const ESCAPES = { t: "\t", n: "\n", r: "\r", b: "\b", f: "\f" };

function shorten(iri, prefixes) {
  const match = Object.entries({ ...prefixes, xsd: XSD }).find(([, namespace]) => iri.startsWith(namespace));
  return match ? `${match[0]}:${iri.slice(match[1].length)}` : iri;
}

export const localName = (iri) => iri.split(/[/#:]/).at(-1) || iri;

const isResource = (text) => /^[<_]/.test(text);

/** The term for an absolute IRI or a blank node's label, and null for any other text. */
export function resourceTerm(name) {
  if (!/^(_|[a-z][a-z\d+.-]*):[^\0- <>"{}|^`\\]*$/i.test(name)) return null;
  return name.startsWith("_:") ? name : `<${name}>`;
}

/** An IRI, a blank node's label or a literal's lexical form. */
export function valueOf(text) {
  if (!text.startsWith('"')) return text.startsWith("<") ? text.slice(1, -1) : text;
  return text
    .slice(1, text.lastIndexOf('"'))
    .replace(/\\(?:u(....)|(.))/g, (_, code, letter) =>
      code ? String.fromCharCode(parseInt(code, 16)) : (ESCAPES[letter] ?? letter),
    );
}

const suffixOf = (text) => (text.startsWith('"') ? text.slice(text.lastIndexOf('"') + 1) : "");

export const datatypeOf = (text) => (suffixOf(text).startsWith("^^") ? suffixOf(text).slice(3, -1) : "");

export const resourceAddress = (text) => `#resource/${encodeURIComponent(valueOf(text))}`;

export const resourceLink = (text, ...content) =>
  html("a", { class: "iri", title: valueOf(text), href: resourceAddress(text) }, content);

export function term(text, prefixes) {
  if (isResource(text)) return resourceLink(text, shorten(valueOf(text), prefixes));
  if (!text.startsWith('"')) return text;
  const value = valueOf(text);
  const suffix = datatypeOf(text) ? shorten(datatypeOf(text), prefixes) : suffixOf(text);
  const hidden = value.length - SHOWN_CHARACTERS;
  return [
    html("span", { class: "literal" }, value.slice(0, SHOWN_CHARACTERS)),
    hidden > 0 && html("small", {}, `and ${count(hidden)} more characters`),
    suffix && html("small", {}, suffix),
  ];
}

export const clipped = (text, most) => (text.length > most ? `${text.slice(0, most - 1)}…` : text);

/** A few words for a term: the literal `name` if there is one, or else the end of its IRI. */
export const caption = (text, name = "") =>
  clipped(valueOf(name).trim() || (text.startsWith("<") ? localName(valueOf(text)) : valueOf(text)), 200);

/** Draws a resource by its name, or else by its whole IRI, since many end in a bare number. */
export function namedTerm(text, name) {
  if (!isResource(text)) return term(text);
  if (valueOf(name).trim()) return resourceLink(text, caption(text, name));
  const iri = valueOf(text);
  const end = localName(iri);
  return resourceLink(text, html("span", { class: "namespace" }, iri.slice(0, -end.length)), end);
}
