// Bar and line charts. A point is `{ key, series, number, value }`: three terms, and the last one's value if it has one.

import { count, html, note, roughly, svg } from "./dom.js";
import { caption, clipped, datatypeOf, resourceLink, valueOf, XSD } from "./terms.js";

const MOST_BARS = 100;
const MOST_LINES = 8;
const [HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [300, 56, 36, 12, 24];
const CHARACTER_PIXELS = 7;
const DAY_MILLIS = 86_400_000;

const NUMERIC = /^(decimal|double|float|(non)?(positive|negative)?integer|(unsigned)?(long|int|short|byte))$/i;
const TEMPORAL = /^(date|dateTime|dateTimeStamp|gYear|gYearMonth)$/;

const hasType = (text, names) => datatypeOf(text).startsWith(XSD) && names.test(datatypeOf(text).slice(XSD.length));

/** NaN unless the term is a number. */
export const numberOf = (text) => (hasType(text, NUMERIC) ? Number(valueOf(text).trim() || NaN) : NaN);

/** Date.parse takes a time zone only after a whole time, and would read a time with none in the browser's zone. */
function timeOf(text) {
  const parts = hasType(text, TEMPORAL) && /^(\d{4})(-\d\d)?(-\d\d)?(T[\d:.]+)?(Z|[+-]\d\d:\d\d)?$/.exec(valueOf(text));
  if (!parts) return NaN;
  const [, year, month = "-01", day = "-01", time = "T00:00:00", zone = "Z"] = parts;
  return Date.parse(year + month + day + time + zone);
}

const words = (text) => (text ? caption(text) : "(none)");

/** With all its digits, which a JavaScript number may not hold. */
const figure = (number) => valueOf(number).trim().replace(/(?<=^[+-]?)\d+/, (whole) => count(BigInt(whole)));

const hasValue = ({ value }) => Number.isFinite(value);

function styled(element, style) {
  Object.assign(element.style, style);
  return element;
}

export function barChart(all, _, isCut) {
  const points = all.filter(hasValue);
  const shown = points.slice(0, MOST_BARS);
  const values = shown.map(({ value }) => value);
  const low = Math.min(0, ...values);
  const percent = (length) => `${(100 * length) / (Math.max(0, ...values) - low || 1)}%`;
  const label = (text) => (text.startsWith("<") ? resourceLink(text, words(text)) : words(text));
  const row = ({ key, series, number, value }) => [
    html("span", { class: "key" }, label(key), series != null && [" · ", label(series)]),
    html("span", {}, styled(html("i", {}), { marginLeft: percent(Math.min(value, 0) - low), width: percent(Math.abs(value)) })),
    html("span", { class: "figure" }, figure(number)),
  ];
  return [
    html("div", { class: "bars" }, shown.map(row)),
    points.length > MOST_BARS && note(`These are the first ${MOST_BARS} of ${isCut ? "over " : ""}${count(points.length)} bars.`),
  ];
}

/** Evenly spaced round values that enclose these, and zero. */
function levelsFor(values) {
  const [low, high] = [Math.min(0, ...values), Math.max(0, ...values)];
  if (low === high) return [0, 1];
  const least = Math.max(high / 5 - low / 5, values.every(Number.isInteger) ? 1 : 1e-300);
  const step = [1, 2, 5, 10].map((lead) => lead * 10 ** Math.floor(Math.log10(least))).find((each) => each >= least);
  const first = Math.floor(low / step);
  return Array.from({ length: Math.ceil(high / step) - first + 1 }, (_, index) => (first + index) * step);
}

/** Each key's place from 0 to 1, in order. Numbers and times lie by their value, and the rest as the rows came. */
function placesFor(keys) {
  const measure = [numberOf, timeOf].find((each) => keys.every((key) => Number.isFinite(each(key))));
  const measured = keys.map((key, index) => [key, measure ? measure(key) : index]).sort((one, other) => one[1] - other[1]);
  const [low, high] = [measured[0][1], measured.at(-1)[1]];
  return new Map(measured.map(([key, at]) => [key, low === high ? 0.5 : (at - low) / (high - low)]));
}

/** Many leading zeros would push the decimal point off the chart's edge. */
const levelText = (level) => (level !== 0 && Math.abs(level) < 0.001 ? Number(level.toPrecision(3)).toExponential() : roughly(level));

/** A whole dateTime is too long for the axis, which shows the part that varies. */
function tickText(key, keys) {
  if (Number.isNaN(timeOf(key))) return clipped(words(key), 11);
  const [day, time] = valueOf(key).split("T");
  return time && timeOf(keys.at(-1)) - timeOf(keys[0]) < DAY_MILLIS ? time.slice(0, 8) : day;
}

export function lineChart(points, width) {
  const all = [...Map.groupBy(points, ({ series }) => series)];
  const lines = all.slice(0, MOST_LINES);
  const shown = lines.flatMap(([, own]) => own).filter(hasValue);
  const places = placesFor([...new Set(points.map(({ key }) => key))]);
  const keys = [...places.keys()];
  const levels = levelsFor(shown.map(({ value }) => value));
  const x = (key) => LEFT + places.get(key) * (width - LEFT - RIGHT);
  const y = (value) => HEIGHT - BOTTOM - ((value - levels[0]) / (levels.at(-1) - levels[0])) * (HEIGHT - TOP - BOTTOM);

  const spacing = CHARACTER_PIXELS * (2 + Math.max(...keys.map((key) => tickText(key, keys).length)));
  const ticks = [];
  for (const key of keys) if (ticks.length === 0 || x(key) - x(ticks.at(-1)) >= spacing) ticks.push(key);
  const dot = ({ key, series, number, value }) =>
    svg(
      "circle",
      { cx: x(key), cy: y(value), r: 3 },
      svg("title", {}, series != null && `${words(series)}, `, `${words(key)}: ${figure(number)}`),
    );
  const line = ([, own], index) => {
    const sorted = own.toSorted((one, other) => x(one.key) - x(other.key));
    const steps = sorted.map((point, at) =>
      hasValue(point) ? `${at > 0 && hasValue(sorted[at - 1]) ? "L" : "M"}${x(point.key)},${y(point.value)}` : "",
    );
    return svg("g", { class: `series hue-${index}` }, svg("path", { d: steps.join("") }), own.filter(hasValue).map(dot));
  };
  return [
    svg(
      "svg",
      { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": "Line chart" },
      levels.map((level) => [
        svg("line", { class: "grid", x1: LEFT, x2: width - RIGHT, y1: y(level), y2: y(level) }),
        svg("text", { class: "level", x: LEFT - 8, y: y(level) + 4 }, levelText(level)),
      ]),
      ticks.map((key) => svg("text", { x: x(key), y: HEIGHT - 4 }, tickText(key, keys))),
      lines.map(line),
    ),
    lines[0][0] != null &&
      html("div", { class: "legend" }, lines.map(([series], index) => html("span", {}, html("i", { class: `hue-${index}` }), " ", words(series)))),
    all.length > MOST_LINES && note(`These are the first ${MOST_LINES} of ${count(all.length)} lines.`),
  ];
}
