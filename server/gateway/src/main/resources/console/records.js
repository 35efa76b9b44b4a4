// What the browser keeps for this gateway's tabs, across reloads.

/** A value that does not fit is left out, and takes the former one with it. Returns whether it fit. */
export function keep(storage, name, value) {
  try {
    storage.setItem(name, value);
    return true;
  } catch {
    storage.removeItem(name);
    return false;
  }
}

/** Stands for a text that is long, or secret. */
export function digest(text) {
  let hash = 0;
  for (let at = 0; at < text.length; at++) hash = (Math.imul(hash, 31) + text.charCodeAt(at)) | 0;
  return `${text.length} ${hash}`;
}

/** Records of one kind, by id. It fires "change", also for another tab's. */
export class Records extends EventTarget {
  #prefix;
  #tooLarge = new Map();

  constructor(kind) {
    super();
    this.#prefix = `${kind} `;
    addEventListener("storage", ({ key }) => key?.startsWith(this.#prefix) !== false && this.#changed());
  }

  all() {
    const names = Object.keys(localStorage).filter((name) => name.startsWith(this.#prefix));
    const stored = names.sort().map((name) => [name.slice(this.#prefix.length), JSON.parse(localStorage.getItem(name))]);
    return new Map([...stored, ...this.#tooLarge]);
  }

  /** A record that does not fit lasts as long as the page, and after that only its `essence` does. */
  set(id, record, essence) {
    this.#tooLarge.delete(id);
    if (!keep(localStorage, this.#prefix + id, JSON.stringify(record))) {
      this.#tooLarge.set(id, record);
      if (essence) keep(localStorage, this.#prefix + id, JSON.stringify(essence));
    }
    this.#changed();
  }

  delete(id) {
    this.#tooLarge.delete(id);
    localStorage.removeItem(this.#prefix + id);
    this.#changed();
  }

  #changed() {
    this.dispatchEvent(new Event("change"));
  }
}
