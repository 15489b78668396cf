/** @file Shows the view that the URL fragment names. A fragment that is no view's name is a file id. */

import { getElement } from "./dom.js";
import { searchFiles } from "./files.js";
import { lookUpFile } from "./lookup.js";
import { refreshPlots } from "./network.js";
import "./selection.js";
import "./upload-list.js";
import "./verify.js";

const VIEW_NAMES = ["store", "files", "check", "lookup", "network"];

function showView() {
  const fragment = location.hash.slice(1) || VIEW_NAMES[0];
  const currentName = VIEW_NAMES.includes(fragment) ? fragment : "lookup";
  for (const name of VIEW_NAMES) {
    getElement(`${name}-view`, HTMLElement).hidden = name !== currentName;
    getElement(`${name}-link`, HTMLElement).ariaCurrent = name === currentName ? "page" : null;
  }
  getElement("sign-in", HTMLElement).hidden = !["store", "files"].includes(currentName);
  document.title = `${getElement(`${currentName}-link`, HTMLElement).textContent} · Zinvault`;
  if (currentName === "files") searchFiles();
  if (currentName === "lookup") lookUpFile(fragment === currentName ? "" : fragment);
  if (currentName === "network") refreshPlots();
}

addEventListener("hashchange", showView);
showView();
