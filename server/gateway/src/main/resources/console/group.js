// The facts that share a predicate and a direction: a few at first, and then all, page by page.

import { button, chip, count, failureNote, html } from "./dom.js";
import { MOST_SORTED_BY_NAME } from "./facts.js";
import { caption, clipped, namedTerm, resourceLink } from "./terms.js";
import { recalled, remember } from "./visit.js";

const SAMPLE_SIZE = 5;
const MOST_SHOWN_WHOLE = 10;
const PAGE_SIZE = 25;
const MOST_TOOLTIP_CHARACTERS = 1000;

const storeChip = ([store, graphs]) => chip(store, "store", clipped(graphs.join("\n"), MOST_TOOLTIP_CHARACTERS));

const fact = ({ value, name, stores }) =>
  html(
    "li",
    {},
    html("span", { class: "value" }, namedTerm(value, name)),
    html("span", { class: "sources" }, [...stores].map(storeChip)),
  );

/** `reopen` draws the whole resource again, since one page never mixes versions. */
export async function groupView(facts, group, reopen) {
  const key = `${group.direction} ${group.predicate}`;
  const lastOffset = Math.floor((group.size - 1) / PAGE_SIZE) * PAGE_SIZE;
  const isSmall = group.size <= MOST_SHOWN_WHOLE;
  const sampled = isSmall ? MOST_SHOWN_WHOLE : SAMPLE_SIZE;
  const body = html("div", {});

  function pager(offset) {
    if (offset == null) return button(`Show all ${count(group.size)}`, () => turnTo(0));
    const step = (text, to) => Object.assign(button(text, () => turnTo(to)), { disabled: to < 0 || to > lastOffset });
    const range = `${count(offset + 1)}–${count(Math.min(offset + PAGE_SIZE, group.size))} of ${count(group.size)}`;
    return [
      lastOffset > 0 && [step("Previous", offset - PAGE_SIZE), step("Next", offset + PAGE_SIZE)],
      button("Show fewer", () => turnTo(null)),
      lastOffset > 0 && html("small", {}, range, group.size > MOST_SORTED_BY_NAME && ", too many to sort by name"),
    ];
  }

  /** With no offset, it shows the sample. */
  async function draw(offset) {
    const found = await (offset == null ? facts.sample(group, sampled) : facts.page(group, offset, PAGE_SIZE));
    body.replaceChildren(html("ul", {}, found.map(fact)));
    if (!isSmall) body.append(html("div", { class: "pager" }, pager(offset)));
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
      (buttons.find((each) => each.textContent === pressed) ?? buttons[0]).focus();
    } catch (failure) {
      if (failure.code === "VERSION_GONE") reopen();
      else if (failure.name !== "AbortError") body.append(failureNote(failure.message));
    }
    body.ariaBusy = null;
  }

  await draw(recalled(key) == null || isSmall ? null : Math.min(recalled(key), lastOffset));
  return html(
    "div",
    { class: "group" },
    html("h3", {}, resourceLink(group.predicate, caption(group.predicate, group.name)), chip(count(group.size))),
    body,
  );
}
