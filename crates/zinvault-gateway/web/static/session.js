/** @file Signing in and out. The token stays in the tab's session storage, so it survives a reload but not the tab. */

import { ApiError, fetchJson } from "./api.js";
import { createNotice, getElement } from "./dom.js";
import { formatCount } from "./format.js";
import { ResultArea } from "./result-area.js";

/**
 * @typedef {{name: string, scopes: string[], prefix: string, encrypt: boolean, monthly_budget: number | null,
 *   spent: number | null}} Rights
 * @typedef {{token: string, accountId: string, balance?: number, expiryWarning?: string | null, rights?: Rights,
 *   encryptPrefixes?: string[]}} Session
 */

const STORAGE_KEY = "session";

/**
 * Signing in or out reloads the page, so nothing of one account stays in memory for the next.
 * @type {Session | null}
 */
export const session = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "null");

/**
 * @param {string} token
 * @param {"v1/account" | "v1/account/token"} path The second has no balance, and works during an outage.
 * @returns {Promise<Session>}
 */
async function fetchSession(token, path) {
  if (!/^[ -~]+$/.test(token)) throw new ApiError("unauthorized", "a token consists of printable ASCII characters");
  /** @type {{account_id: string, balance?: number, expiry_warning?: string | null, token: Rights,
   *   encrypt_prefixes: string[]}} */
  const account = await fetchJson(path, { token });
  const { account_id: accountId, balance, expiry_warning: expiryWarning, token: rights } = account;
  return { token, accountId, balance, expiryWarning, rights, encryptPrefixes: account.encrypt_prefixes };
}

/**
 * Returns whose uploads the browser's storage keeps for a session. Clerks may share an account and a browser.
 * The tokens of the gateway's configuration, whose names have brackets, share those of their account.
 * @param {Session} session
 */
export function getOwnerId({ accountId, rights }) {
  return !rights || rights.name.includes("[") ? accountId : `${accountId}/${rights.name}`;
}

/** Returns what the token may still spend in this month. */
export function getRemainingBudget() {
  return Math.max(0, (session?.rights?.monthly_budget ?? Infinity) - (session?.rights?.spent ?? 0));
}

/** @param {string} scope */
export function lacksScope(scope) {
  return session?.rights?.scopes.includes(scope) === false;
}

function showAccount() {
  if (!session) return;
  const balanceText = session.balance === undefined ? "" : ` · ${formatCount(session.balance, "credit")}`;
  const text = `Account ${session.accountId.slice(0, 8)}${balanceText}`;
  const budget = getRemainingBudget();
  const budgetText = budget < Infinity ? ` · ${formatCount(budget, "credit")} left in your monthly budget` : "";
  getElement("account-summary", HTMLElement).textContent = text + budgetText;
  const advice = `Tell your administrator: ${session.expiryWarning}.`;
  const notices = session.expiryWarning ? [createNotice("warning", "Some files may need renewal.", advice)] : [];
  getElement("account-warning", HTMLElement).replaceChildren(...notices);
}

/** Keeps the last known balance if the gateway cannot supply it. */
export async function refreshBalance() {
  if (!session) return;
  Object.assign(session, await fetchSession(session.token, "v1/account").catch(() => null));
  showAccount();
}

/**
 * Asks before the page is left while `hasUnsentWork` holds. Signing out never asks, because a cancelled reload would
 * leave the token in memory, and unsent uploads resume at the next sign-in.
 * @param {() => boolean} hasUnsentWork
 */
export function registerUnloadPrompt(hasUnsentWork) {
  addEventListener("beforeunload", (event) => {
    if (sessionStorage.getItem(STORAGE_KEY) !== null && hasUnsentWork()) event.preventDefault();
  });
}

const tokenInput = getElement("token", HTMLInputElement);
const signInResult = new ResultArea(getElement("sign-in-result", HTMLElement));
tokenInput.addEventListener("input", () => signInResult.clearResult());
tokenInput.form?.addEventListener("submit", (event) => {
  event.preventDefault();
  signInResult.runTask("Signing in…", async () => {
    sessionStorage.setItem(
      STORAGE_KEY,
      JSON.stringify(await fetchSession(tokenInput.value.trim(), "v1/account/token")),
    );
    location.reload();
  });
});
getElement("sign-out", HTMLButtonElement).addEventListener("click", () => {
  sessionStorage.removeItem(STORAGE_KEY);
  location.reload();
});

document.body.classList.toggle("signed-in", session !== null);
showAccount();
refreshBalance();
