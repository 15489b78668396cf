/** @file Builds elements. Text always becomes a text node, so no response or file name can inject markup. */

/** @typedef {Node | string} Child */

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`element #${id} is not an ${type.name}`);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tagName
 * @param {Partial<HTMLElementTagNameMap[K]>} properties
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[K]}
 */
export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/**
 * @param {string} label
 * @param {() => unknown} handleClick The button is disabled until its promise settles.
 */
export function createButton(label, handleClick) {
  const button = createElement("button", { type: "button" }, label);
  button.addEventListener("click", async () => {
    button.disabled = true;
    await Promise.resolve(handleClick()).finally(() => (button.disabled = false));
  });
  return button;
}

/** @param {Child[]} children */
export function createActionBar(...children) {
  return createElement("div", { className: "actions" }, ...children);
}

/** @param {Child[]} children */
export function createNote(...children) {
  return createElement("p", { className: "note" }, ...children);
}

/**
 * @param {"success" | "info" | "warning" | "error"} severity
 * @param {string} title
 * @param {string} text
 */
export function createNotice(severity, title, text) {
  const paragraph = createElement("p", {}, createElement("strong", {}, title), " ", text);
  return createElement("div", { className: `notice ${severity}` }, paragraph);
}

/**
 * @param {string} summary
 * @param {Child[]} children
 */
export function createDetails(summary, ...children) {
  return createElement("details", {}, createElement("summary", {}, summary), ...children);
}

/** @param {string} id */
export function createIdLabel(id) {
  return createElement("code", {}, id);
}

/**
 * @param {string} fileId
 * @param {string} label
 */
export function createFileLink(fileId, label) {
  return createElement("a", { href: `#${fileId}` }, label);
}

/** @param {Record<string, Child | Child[] | undefined>} valuesByLabel Labels without a value are left out. */
export function createFieldList(valuesByLabel) {
  const list = createElement("dl", {});
  for (const [label, value = []] of Object.entries(valuesByLabel)) {
    const children = [value].flat();
    if (children.length > 0) list.append(createElement("dt", {}, label), createElement("dd", {}, ...children));
  }
  return list;
}
