/** @file Collects the files that the user chooses or drops, with their paths inside a chosen directory. */

import { getElement } from "./dom.js";

/** @typedef {{file: File, name: string}} PickedFile */

/**
 * @param {FileSystemEntry} entry
 * @returns {Promise<PickedFile[]>}
 */
async function listEntryFiles(entry) {
  if (entry.isFile) {
    /** @type {File} */
    const file = await new Promise((resolve, reject) =>
      /** @type {FileSystemFileEntry} */ (entry).file(resolve, reject),
    );
    return [{ file, name: entry.fullPath.slice(1) }];
  }
  const reader = /** @type {FileSystemDirectoryEntry} */ (entry).createReader();
  /** @type {PickedFile[][]} */
  const files = [];
  for (;;) {
    /** @type {FileSystemEntry[]} */
    const children = await new Promise((resolve, reject) => reader.readEntries(resolve, reject));
    if (children.length === 0) return files.flat();
    files.push(...(await Promise.all(children.map(listEntryFiles))));
  }
}

/** @param {DataTransferItem} item */
async function listItemFiles(item) {
  const [entry, file] = [item.webkitGetAsEntry(), item.getAsFile()];
  if (entry?.isDirectory) return listEntryFiles(entry);
  return file ? [{ file, name: file.name }] : [];
}

/** @param {(files: Promise<PickedFile[]>) => void} handleFiles */
export function registerFilePicker(handleFiles) {
  for (const id of ["store-files", "store-directory"]) {
    const input = getElement(id, HTMLInputElement);
    input.addEventListener("change", () => {
      const files = Array.from(input.files ?? [], (file) => ({ file, name: file.webkitRelativePath || file.name }));
      input.value = "";
      handleFiles(Promise.resolve(files));
    });
  }
  // The whole window takes a drop, since a drop beside the zone would otherwise open the file in place of the page.
  const zone = getElement("drop-zone", HTMLElement);
  /** @param {DragEvent} event */
  const isFileDrag = (event) => zone.checkVisibility() && Boolean(event.dataTransfer?.types.includes("Files"));
  addEventListener("dragleave", () => zone.classList.remove("active"));
  addEventListener("dragover", (event) => {
    if (zone.classList.toggle("active", isFileDrag(event))) event.preventDefault();
  });
  addEventListener("drop", (event) => {
    zone.classList.remove("active");
    if (!isFileDrag(event)) return;
    event.preventDefault();
    handleFiles(Promise.all(Array.from(event.dataTransfer?.items ?? [], listItemFiles)).then((files) => files.flat()));
  });
}
