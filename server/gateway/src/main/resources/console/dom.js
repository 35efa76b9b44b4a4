// Builds elements. Every string becomes a text node, so data is never read as markup.

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element[`on${name}`] = value;
    else element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

/** An attribute whose value is a function listens to the event of that name. */
export const html = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const card = (...children) => html("div", { class: "card" }, children);

export const note = (...children) => html("p", { class: "note" }, children);

export const failureNote = (text) => html("p", { class: "failure", role: "alert" }, text);

/** A card's first line. */
export const bar = (title, ...rest) => html("div", { class: "bar" }, html("strong", {}, title), rest);

export const chip = (text, kind = "", title = "") => html("span", { class: `chip ${kind}`, title }, text);

export const button = (text, click) => html("button", { click }, text);

export const shortId = (id) => html("code", { title: id }, id.slice(0, 8));

export const shapeLink = (id) => html("a", { href: `#shapes/${id}` }, shortId(id));

/** With `keys`, one for each row, a redraw keeps every row to what it stands for. */
export function table(headings, rows, keys = []) {
  const row = (tag, cells, key) => html("tr", key ? { "data-key": key } : {}, cells.map((cell) => html(tag, {}, cell)));
  return html(
    "div",
    { class: "scroll" },
    html(
      "table",
      {},
      html("thead", {}, row("th", headings)),
      html("tbody", {}, rows.map((cells, index) => row("td", cells, keys[index]))),
    ),
  );
}

export const count = (value) => value.toLocaleString("en");

export const queries = (value) => `${count(value)} ${value === 1 ? "query" : "queries"}`;

export const roughly = (value) =>
  value.toLocaleString("en", {
    maximumSignificantDigits: 3,
    notation: Math.abs(value) >= 1e15 ? "scientific" : Math.abs(value) >= 1e5 ? "compact" : "standard",
  });

export const millis = (value) => (value >= 1000 ? `${roughly(value / 1000)} s` : `${roughly(value)} ms`);

export const clock = (time) => new Date(time).toLocaleTimeString("en-GB");

export const dayAndTime = (time) =>
  new Date(time).toLocaleString("en-GB", { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" });

/** A pattern with only the last segment of each IRI. */
export const brief = (pattern) => pattern.replace(/<[^<>\s]*[/#:]([^<>\s/#:]+)>/g, ":$1");

export function size(bytes) {
  const power = bytes >= 2 ** 30 ? 3 : bytes >= 2 ** 20 ? 2 : 1;
  return `${roughly(bytes / 1024 ** power)} ${"KMG"[power - 1]}iB`;
}
