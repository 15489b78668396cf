/** @file Builds elements. Text always becomes a text node, so no response can inject markup. */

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
 * @param {(Node | string)[]} children
 * @returns {HTMLElementTagNameMap[K]}
 */
export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** @param {Record<string, string>} valuesByLabel */
export function createFieldList(valuesByLabel) {
  const rows = Object.entries(valuesByLabel);
  return createElement(
    "dl",
    {},
    ...rows.flatMap(([label, value]) => [createElement("dt", {}, label), createElement("dd", {}, value)]),
  );
}

/**
 * Runs `handler` when the form `#{name}-form` is submitted, and shows its failure in `#{name}-result`.
 * @param {string} name
 * @param {(result: HTMLElement) => Promise<void>} handler
 */
export function registerFormHandler(name, handler) {
  const form = getElement(`${name}-form`, HTMLFormElement);
  const result = getElement(`${name}-result`, HTMLElement);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    form.querySelector("button")?.toggleAttribute("disabled", true);
    result.replaceChildren();
    try {
      await handler(result);
    } catch (error) {
      const message = error instanceof Error ? error.message : String(error);
      result.replaceChildren(createElement("p", { className: "error" }, `Failed: ${message}`));
    } finally {
      form.querySelector("button")?.toggleAttribute("disabled", false);
    }
  });
}

/** @param {string} inputId */
export function getSelectedFile(inputId) {
  const file = getElement(inputId, HTMLInputElement).files?.[0];
  if (!file) throw new Error("no file is selected");
  return file;
}
