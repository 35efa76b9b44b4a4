// The facts that share a predicate and a direction: a few at first, and then all, page by page.

import { button, chip, count, failureNote, html } from "./dom.js";
import { MOST_SORTED_BY_NAME } from "./facts.js";
import { caption, clipped, namedTerm, resourceLink } from "./terms.js";
import { recalled, remember } from "./visit.js";

const SAMPLE_SIZE = 5;
const MOST_SHOWN_WHOLE = 10;
const PAGE_SIZE = 25;
const MOST_COUNTED_BEFORE_DRAWING = 10_000;
const MOST_TOOLTIP_CHARACTERS = 1000;

const storeChip = ([store, graphs]) => chip(store, "store", clipped(graphs.join("\n"), MOST_TOOLTIP_CHARACTERS));

const fact = ({ value, name, stores }) =>
  html(
    "li",
    {},
    html("span", { class: "value" }, namedTerm(value, name)),
    html("span", { class: "sources" }, [...stores].map(storeChip)),
  );

/**
 * Gives its `element`, and `counted`, a promise of its size, or of null if that is not to be had.
 * `reopen` draws the whole resource again, since one page never mixes versions.
 */
export async function groupView(facts, group, reopen) {
  const key = `${group.direction} ${group.predicate}`;
  const sample = await facts.sample(group, MOST_SHOWN_WHOLE + 1);
  const isWhole = sample.length <= MOST_SHOWN_WHOLE;
  const tally = chip(`up to ${count(group.quads)}`);
  const showAll = button("Show all", () => turnTo(0));
  const body = html("div", {});
  let counting = isWhole ? sample.length : null;

  async function findSize() {
    counting ??= facts.count(group).catch((failure) => {
      counting = null;
      throw failure;
    });
    const size = await counting;
    Object.assign(tally, { textContent: count(size), title: "" });
    showAll.textContent = `Show all ${count(size)}`;
    return size;
  }

  function list(found, controls) {
    body.replaceChildren(html("ul", {}, found.map(fact)));
    if (controls) body.append(html("div", { class: "pager" }, controls));
  }

  async function drawPage(wanted) {
    const size = await findSize();
    const last = Math.floor((size - 1) / PAGE_SIZE) * PAGE_SIZE;
    const offset = Math.min(wanted, last);
    const step = (text, to) => Object.assign(button(text, () => turnTo(to)), { disabled: to < 0 || to > last });
    const range = `${count(offset + 1)}–${count(Math.min(offset + PAGE_SIZE, size))} of ${count(size)}`;
    list(await facts.page(group, size, offset, PAGE_SIZE), [
      last > 0 && [step("Previous", offset - PAGE_SIZE), step("Next", offset + PAGE_SIZE)],
      button("Show fewer", () => turnTo(null)),
      last > 0 && html("small", {}, range, size > MOST_SORTED_BY_NAME && ", too many to sort by name"),
    ]);
  }

  /** With no offset, it shows the sample. */
  async function draw(offset) {
    if (isWhole) list(sample);
    else if (offset == null) list(sample.slice(0, SAMPLE_SIZE), showAll);
    else await drawPage(offset);
  }

  async function turnTo(offset) {
    if (body.ariaBusy) return;
    const pressed = document.activeElement.textContent;
    body.ariaBusy = "true";
    body.querySelector(".failure")?.remove();
    remember(key, offset);
    try {
      await draw(offset);
      const buttons = [...body.querySelectorAll("button:enabled")];
      (buttons.find((each) => each.textContent === pressed) ?? buttons[0]).focus({ preventScroll: true });
      body.parentElement.scrollIntoView({ block: body.parentElement.offsetHeight > innerHeight ? "start" : "nearest" });
    } catch (failure) {
      if (failure.code === "VERSION_GONE") reopen();
      else if (failure.name !== "AbortError") body.append(failureNote(failure.message));
    }
    body.ariaBusy = null;
  }

  const counted = findSize().catch((failure) => {
    tally.title = `They could not be counted: ${failure.message}`;
    return null;
  });
  if (group.quads <= MOST_COUNTED_BEFORE_DRAWING) await counted;
  await draw(recalled(key));
  const title = html("h3", {}, resourceLink(group.predicate, caption(group.predicate, group.name)), tally);
  return { element: html("div", { class: "group" }, title, body), counted };
}
