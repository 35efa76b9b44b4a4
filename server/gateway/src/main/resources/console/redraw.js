// Redraws in place, so that scrolling, selections and the keyboard's place stay. While the user is
// at work in a page, nothing in it moves either.

const AT_WORK_MILLIS = 60_000;

let pointer = { x: -1, y: -1, time: 0 };
let holding = false;
let aimedAt;

const controlAt = ({ x, y }) => document.elementFromPoint(x, y)?.closest("a, button") ?? null;

addEventListener("pointermove", ({ clientX: x, clientY: y }) => {
  if (x === pointer.x && y === pointer.y) return;
  pointer = { x, y, time: performance.now() };
  aimedAt = undefined;
});

// Text that grows can still push another button under a resting pointer. That one was not meant.
addEventListener(
  "click",
  (event) => {
    const control = event.target.closest("a, button");
    if (event.detail > 0 && aimedAt !== undefined && control !== aimedAt) {
      event.preventDefault();
      event.stopPropagation();
    }
  },
  { capture: true },
);

/** Runs a page's drawing. With `isNew`, the user has asked for something else, and all may move. */
export function redraw(page, draw, isNew) {
  holding = !isNew && page.matches(":hover, :focus-within") && performance.now() - pointer.time < AT_WORK_MILLIS;
  const before = controlAt(pointer);
  draw();
  holding = false;
  if (isNew || controlAt(pointer) === aimedAt) aimedAt = undefined;
  else if (aimedAt === undefined && controlAt(pointer) !== before) aimedAt = before;
}

const keyOf = (node) => node.dataset?.key;

/** Gives an element these children. A child with a `data-key` is never turned into another. */
export function show(parent, ...children) {
  const old = [...parent.childNodes];
  const keyed = new Map(old.filter(keyOf).map((node) => [keyOf(node), node]));
  const plain = old.filter((node) => !keyOf(node));
  let next = children.map((child) => patch(keyOf(child) ? keyed.get(keyOf(child)) : plain.shift(), child));
  if (holding && keyed.size > 0 && keyed.size === old.length && next.every(keyOf)) {
    const current = new Set(next);
    old.filter((node) => !current.has(node)).forEach(markGone);
    next = [...new Set([...old, ...next])];
  }
  const kept = new Set(next);
  old.filter((node) => !kept.has(node)).forEach((node) => node.remove());
  next.forEach((node, index) => {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

/** Gives an element the text to show if its row is over, and is only held in its place. */
export const whenGone = (element, goneText) => Object.assign(element, { goneText });

function markGone(element) {
  for (const part of element.querySelectorAll("*")) if (part.goneText) part.textContent = part.goneText();
  element.classList.add("gone");
  for (const button of element.querySelectorAll("button")) button.disabled = true;
}

function patch(old, fresh) {
  if (old?.nodeName !== fresh.nodeName) return fresh;
  if (fresh.nodeType === Node.TEXT_NODE) {
    if (old.data !== fresh.data) old.data = fresh.data;
    return old;
  }
  for (const name of old.getAttributeNames()) {
    if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) {
    // The content policy allows styles through their object only.
    if (name === "style") old.style.cssText = value;
    else if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  old.onclick = fresh.onclick;
  old.goneText = fresh.goneText;
  show(old, ...fresh.childNodes);
  return old;
}
