/** @file Headless Chromium on the gateway of the local network that `CLUSTER_FILE` describes. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFile } from "node:fs/promises";
import { after } from "node:test";
import { chromium } from "playwright-core";

/** @import { Locator, Page } from "playwright-core" */

const { CLUSTER_FILE: clusterFile, SCREENSHOT_DIRECTORY: screenshotDirectory } = process.env;
assert(clusterFile && screenshotDirectory, "set CLUSTER_FILE and SCREENSHOT_DIRECTORY");
const [DESKTOP_SIZE, PHONE_SIZE] = [
  { width: 1280, height: 800 },
  { width: 360, height: 740 },
];

export const cluster = JSON.parse(await readFile(clusterFile, "utf8"));
const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
after(() => browser.close());

/**
 * Opens the page with empty storage. The test fails on any uncaught error of the page's scripts.
 * @param {import("node:test").TestContext} context
 * @param {string} [token] Signs in with it.
 */
export async function openPage(context, token) {
  const page = await browser.newPage({ viewport: DESKTOP_SIZE, locale: "en-US", baseURL: cluster.gateways[0].url });
  page.setDefaultTimeout(90_000);
  /** @type {Error[]} */
  const scriptErrors = [];
  page.on("pageerror", (error) => scriptErrors.push(error));
  page.on("dialog", (dialog) => dialog.accept());
  context.after(() => page.close().then(() => assert.deepEqual(scriptErrors, [])));
  await page.goto("/");
  if (token) {
    await submitToken(page, token);
    await page.getByRole("button", { name: "Sign out" }).waitFor();
  }
  return page;
}

/** @type {(path: string, token: string, body?: Buffer) => Promise<any>} */
export async function callGateway(path, token, body) {
  const options = {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${token}` },
    body: body && new Uint8Array(body),
  };
  const response = await fetch(`${cluster.gateways[0].url}/v1/${path}`, options);
  assert(response.ok, `${path} got status ${response.status}`);
  return response.json();
}

/** @type {(scope: Page | Locator, name: string) => Promise<void>} */
export const clickButton = (scope, name) => scope.getByRole("button", { name, exact: true }).click();

/** @type {(scope: Page | Locator, name: string) => Promise<void>} */
export const clickLink = (scope, name) => scope.getByRole("link", { name, exact: true }).click();

/** @type {(scope: Page | Locator, text: string | RegExp) => Promise<void>} */
export const waitForText = (scope, text) => scope.getByText(text).filter({ visible: true }).first().waitFor();

/** @type {(scope: Page | Locator, text: string | RegExp) => Promise<void>} */
export const assertNoText = async (scope, text) =>
  assert.equal(await scope.getByText(text).filter({ visible: true }).count(), 0, `${text} is visible`);

/** @type {(page: Page, text: string) => Locator} */
export const findRow = (page, text) => page.getByRole("listitem").filter({ hasText: text });

/** @type {(page: Page, token: string) => Promise<void>} */
export async function submitToken(page, token) {
  await page.getByLabel("Access token").fill(token);
  await clickButton(page, "Sign in");
}

/** @type {(page: Page, label: string, contentsByName: Record<string, Buffer>) => Promise<void>} */
export function chooseFiles(page, label, contentsByName) {
  const files = Object.entries(contentsByName).map(([name, buffer]) => ({ name, buffer, mimeType: "" }));
  return page.getByLabel(new RegExp(`^\\s*${label}`)).setInputFiles(files);
}

/** @type {(scope: Locator, buttonName: string) => Promise<{name: string, path: string, content: Buffer}>} */
export async function clickDownload(scope, buttonName) {
  const [download] = await Promise.all([scope.page().waitForEvent("download"), clickButton(scope, buttonName)]);
  const path = await download.path();
  return { name: download.suggestedFilename(), path, content: await readFile(path) };
}

/**
 * Saves a screenshot at each size, and checks that nothing is wider than the phone.
 * @type {(page: Page, name: string) => Promise<void>}
 */
export async function checkLayout(page, name) {
  await page.screenshot({ path: `${screenshotDirectory}/${name}-desktop.png`, fullPage: true });
  await Promise.all([page.setViewportSize(PHONE_SIZE), page.emulateMedia({ colorScheme: "dark" })]);
  await page.screenshot({ path: `${screenshotDirectory}/${name}-phone.png`, fullPage: true });
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), PHONE_SIZE.width);
  await Promise.all([page.setViewportSize(DESKTOP_SIZE), page.emulateMedia({ colorScheme: "light" })]);
}
