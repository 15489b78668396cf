/** @file A clerk stores a sealed filing, and a lawyer who gets its key reads and checks it. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { assertNoText, checkLayout, chooseFiles, clickButton, clickDownload, clickLink } from "./browser.js";
import { cluster, findRow, openPage, waitForText } from "./browser.js";

const UPLOAD_ROUTE = /\/v1\/files\?/;
const [owner, otherOwner] = cluster.clients;
const order = Buffer.concat([Buffer.from("%PDF-1.7\n"), randomBytes(280_000)]);

test("a private file is stored, shared by its key and checked", async (context) => {
  const page = await openPage(context, owner.token);
  await chooseFiles(page, "Choose files", { "order.pdf": order });
  await waitForText(page, "Price: 290,009 credits");
  await page.getByLabel(/^\s*Private/).check();
  await waitForText(page, "Price: 296,824 credits");
  await checkLayout(page, "private-selection");

  // The choice must survive a reload, which clears the checkbox.
  await page.route(UPLOAD_ROUTE, (route) => route.abort());
  await clickButton(page, "Store 1 file privately");
  await waitForText(page, "The gateway does not answer, so this page will try again");
  await page.reload();
  await page.unrouteAll();
  await waitForText(page, "1 of 1 file saved.");
  const { content: receipt } = await clickDownload(findRow(page, "order.pdf"), "Download receipt");
  const { file_id: fileId, price } = JSON.parse(String(receipt));
  assert.equal(price, 296_824);
  assert(!(await (await page.request.get(`/v1/files/${fileId}`)).body()).includes(order.subarray(0, 64)));

  await clickLink(page, "My files");
  await waitForText(findRow(page, "order.pdf"), /private/);
  assert.deepEqual((await clickDownload(findRow(page, "order.pdf"), "Download")).content, order);
  const { name: keyName, content: key } = await clickDownload(findRow(page, "order.pdf"), "Download key");
  assert.equal(keyName, "order.pdf.key.txt");

  await context.test("the same document is not made public without a question", async () => {
    await clickLink(page, "Store files");
    await page.getByLabel(/^\s*Private/).evaluate((/** @type {any} */ input) => (input.checked = false));
    await chooseFiles(page, "Choose files", { "order.pdf": order });
    await waitForText(page, "This name has a private file, and this one would be public.");
    await waitForText(page, "No file is ready.");
    await page.getByLabel(/^\s*Private/).check();
    await waitForText(page, "Price: 0 credits");
    await clickButton(page, "Remove all");
  });

  await context.test("a prefix of the configuration shows in the price and the button", async () => {
    await page.getByLabel(/^\s*Private/).evaluate((/** @type {any} */ input) => (input.checked = false));
    await chooseFiles(page, "Choose files", { "a.pdf": randomBytes(10), "b.pdf": randomBytes(10) });
    await page.getByLabel("Name for b.pdf").fill("sealed/b.pdf");
    await waitForText(page, "Price: 21,138 credits");
    await waitForText(page, "Store 1 file publicly and 1 privately");
    await clickButton(page, "Remove all");
  });

  await context.test("the owner checks the document against the receipt", async () => {
    await clickLink(page, "Check a receipt");
    await chooseFiles(page, "Receipt", { "receipt.json": receipt });
    await chooseFiles(page, "Document", { "order.pdf": order });
    await waitForText(page, "The receipt is valid, and it is for this document.");
  });

  await context.test("anybody else needs the key", async () => {
    const otherPage = await openPage(context, otherOwner.token);
    await otherPage.goto(`/#${fileId}`);
    await waitForText(otherPage, "This file is saved, and it is private.");
    await clickButton(otherPage.getByRole("main"), "Download");
    await waitForText(otherPage, "Only the account that stored it can read it");

    const lawyerPage = await openPage(context);
    await lawyerPage.goto(`/#${fileId}`);
    const otherKey = Buffer.from(`zinvault-file-key-1:${"0".repeat(128)}`);
    for (const [content, text] of /** @type {const} */ ([
      [order, "This file is not a key."],
      [otherKey, "This key is for another file."],
    ])) {
      await chooseFiles(lawyerPage, "Key of this file", { "key.txt": content });
      await clickButton(lawyerPage.getByRole("main"), "Download");
      await waitForText(lawyerPage, text);
    }
    await chooseFiles(lawyerPage, "Key of this file", { "key.txt": key });
    const download = await clickDownload(lawyerPage.getByRole("main"), "Download");
    assert.deepEqual([download.name, download.content], [`document-${fileId.slice(0, 8)}.pdf`, order]);
    await checkLayout(lawyerPage, "private-lookup");

    await clickLink(lawyerPage, "Check a receipt");
    await chooseFiles(lawyerPage, "Receipt", { "receipt.json": receipt });
    await chooseFiles(lawyerPage, "Document", { "order.pdf": order });
    await waitForText(lawyerPage, "The receipt is valid, but it is for a private file.");
    await chooseFiles(lawyerPage, "Key for a private file", { "key.txt": key });
    await waitForText(lawyerPage, "The receipt is valid, and it is for this document.");
    await chooseFiles(lawyerPage, "Document", { "altered.pdf": Buffer.from(order).fill("%", 4, 5) });
    await waitForText(lawyerPage, "The receipt is not for this document.");
    await assertNoText(lawyerPage, "is valid");
    await checkLayout(lawyerPage, "private-check");
  });
});
