/** @file Drives the page in headless Chromium, against the gateway at `URL`. The cluster tests start it. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { chromium } from "playwright-core";

const { URL: gatewayUrl, TOKEN: token, SCREENSHOT_DIRECTORY: screenshotDirectory } = process.env;
assert(gatewayUrl && token && screenshotDirectory, "set URL, TOKEN and SCREENSHOT_DIRECTORY");

test("web page", async (context) => {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 }, locale: "en-US" });
  page.setDefaultTimeout(90_000);
  /** @type {Error[]} */
  const scriptErrors = [];
  page.on("pageerror", (error) => scriptErrors.push(error));
  await page.goto(gatewayUrl);

  /** @param {string} name */
  const saveScreenshot = (name) => page.screenshot({ path: `${screenshotDirectory}/${name}.png`, fullPage: true });
  /** @type {(label: string, buffer: Buffer, buttonName: string) => Promise<void>} */
  const submitFile = async (label, buffer, buttonName) => {
    await page.getByLabel(label).setInputFiles({ name: "input", mimeType: "application/octet-stream", buffer });
    await page.getByRole("button", { name: buttonName }).click();
  };
  /** @param {string} linkName */
  const downloadLink = async (linkName) => {
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      page.getByRole("link", { name: linkName }).click(),
    ]);
    return readFile(await download.path());
  };
  const content = randomBytes(280_000);

  await context.test("a wrong token is explained", async () => {
    await page.getByLabel("Account token").fill("wrong");
    await submitFile("File to store", content, "Upload");
    await page.getByText("the bearer token selects no account").waitFor();
  });

  await context.test("an upload shows its progress and ends with a receipt", async () => {
    await page.getByLabel("Account token").fill(token);
    await submitFile("File to store", content, "Upload");
    await page.getByText(/Buried \d\/6/).waitFor();
    await saveScreenshot("uploading");
    await page.getByText("The file is saved.").waitFor();
  });

  await context.test("the receipt is accepted, and an altered one is rejected", async () => {
    const receipt = await downloadLink("Save the receipt");
    await submitFile(
      "Receipt file",
      Buffer.from(JSON.stringify({ ...JSON.parse(String(receipt)), price: 1 })),
      "Check",
    );
    await page.getByText("field price is 1").waitFor();
    await submitFile("Receipt file", receipt, "Check");
    await page.getByText("The receipt is valid.").waitFor();
  });

  await context.test("a look-up shows the holders and the history, and offers the bytes", async () => {
    await page.getByRole("link", { name: "See whether the copies exist today" }).click();
    await page.getByText("saved, 3 of 3 sealed copies").waitFor();
    await page.getByRole("row", { name: /seal/ }).nth(2).waitFor();
    assert(content.equals(await downloadLink("Download the file")));
  });

  await context.test("the plots show the upload, on a narrow screen too", async () => {
    assert.equal(await page.getByRole("img", { name: /over time/ }).count(), 3);
    const points = await page.getByRole("img", { name: "Upload rate" }).locator("polyline").getAttribute("points");
    assert(new Set(points?.split(" ").map((point) => point.split(",")[1])).size > 1, "the upload rate is constant");
    await saveScreenshot("desktop");
    await page.setViewportSize({ width: 390, height: 800 });
    await page.emulateMedia({ colorScheme: "dark" });
    await saveScreenshot("phone");
    assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 390);
  });

  assert.deepEqual(scriptErrors, []);
});
