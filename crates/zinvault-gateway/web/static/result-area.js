/** @file Ties a displayed result to the input that produced it. */

import { createNote } from "./dom.js";
import { createErrorNotice, toApiError } from "./errors.js";

/** An element that shows the result of its latest task only. */
export class ResultArea {
  #controller = new AbortController();

  /** @param {HTMLElement} element */
  constructor(element) {
    this.element = element;
  }

  /** Removes the result and aborts the running task. */
  clearResult() {
    this.#controller.abort();
    this.#controller = new AbortController();
    this.element.replaceChildren();
  }

  /**
   * @param {string} progressText Shown until `task` ends.
   * @param {(signal: AbortSignal) => Promise<import("./dom.js").Child[] | void>} task
   */
  async runTask(progressText, task) {
    this.clearResult();
    const { signal } = this.#controller;
    this.element.append(createNote(progressText));
    const children = await task(signal).catch((error) => [createErrorNotice(toApiError(error))]);
    if (!signal.aborted) this.element.replaceChildren(...(children ?? []));
  }
}
