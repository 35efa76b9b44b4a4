// What the back button brings back besides the address. It is kept in the history's own entry.

export const recalled = (name) => history.state?.[name];

export const remember = (name, value) => history.replaceState({ ...history.state, [name]: value }, "");

/** The browser would scroll by itself before the page has its content. */
export const restoreScrolling = () => scrollTo(0, recalled("scrolled") ?? 0);

/** The text that a part of the address stands for, or null if it is damaged. */
export function decoded(part) {
  try {
    return decodeURIComponent(part);
  } catch {
    return null;
  }
}

export const DAMAGED_LINK = "That link is damaged, or was cut short. Ask for it again.";

history.scrollRestoration = "manual";
addEventListener("click", ({ target }) => target.closest("a[href]") && remember("scrolled", scrollY));
