// Messages that stay, on every page, until they are dismissed.

import { button, byId, html } from "./dom.js";

/** Shows a message, and returns its element. */
export function notify(...content) {
  const notice = html("div", { class: "card bar" }, content, button("Dismiss", () => notice.remove()));
  byId("notices").append(notice);
  return notice;
}
