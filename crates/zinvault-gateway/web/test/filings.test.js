/** @file Filings of several files, true prices for stored content, and the page in an outage. The last test kills nodes. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { describe, test } from "node:test";
import { assertNoText, callGateway, checkLayout, chooseFiles, clickButton, clickDownload } from "./browser.js";
import { clickLink, cluster, findRow, openPage, waitForText } from "./browser.js";

/** @import { Page } from "playwright-core" */

const [clerk, owner, payer, poorClient] = cluster.clients;

/** @type {(...commandArguments: string[]) => string} */
const runCommand = (...commandArguments) =>
  execFileSync(cluster.gateways[0].command[0], commandArguments, { encoding: "utf8" });

/** @type {(name: string, body: Buffer, token: string) => Promise<{file_id: string}>} */
const storeFile = (name, body, token) => callGateway(`files?${new URLSearchParams({ name })}`, token, body);

/** @type {(page: Page) => Promise<number>} */
async function readMaxPrice(page) {
  const text = await page.getByText("the total is at most").innerText();
  return Number(/at most ([\d,]+)/.exec(text)?.[1].replaceAll(",", ""));
}

/** @type {(token: string) => Promise<number>} */
const fetchBalance = async (token) => (await callGateway("account", token)).balance;

const order = Buffer.concat([Buffer.from("%PDF-1.7\n"), randomBytes(1000)]);
/** The id of `order`, which is withheld and has lost its name. */
let orderId = "";

describe("with all operators", { concurrency: true }, () => {
  test("a clerk stores one filing, and a lawyer checks one of its exhibits", async (context) => {
    const [page, balance] = [await openPage(context, clerk.token), await fetchBalance(clerk.token)];
    const exhibit = randomBytes(50_000);
    await chooseFiles(page, "Choose files", { "main.pdf": randomBytes(2000), 'Anlage "Ä".pdf': exhibit });
    await chooseFiles(page, "Choose files", { "empty.txt": Buffer.alloc(0) });
    await page.getByLabel("One filing").check();
    await waitForText(page, "Enter a folder for it");
    await page.getByLabel("Folder in").fill("case 7");
    await waitForText(page, "It needs all of its files.");
    await findRow(page, "This file is empty").getByLabel("Store it anyway").check();
    const maxPrice = await readMaxPrice(page);
    await page.route(/\/v1\/bundles\?/, (route) => route.abort());
    await clickButton(page, "Store 3 files publicly as one filing");
    await waitForText(page, "this page will try again");
    assert.equal(await page.getByLabel("Folder in").inputValue(), "");
    await page.reload();
    await page.unrouteAll();
    await waitForText(page, "3 of 3 files saved.");
    await checkLayout(page, "filing");
    const receipt = await clickDownload(findRow(page, "one filing of 3 files"), "Download receipt");
    assert(balance - (await fetchBalance(clerk.token)) <= maxPrice);
    assert.equal((await callGateway("account/files?prefix=case%207/", clerk.token)).files.length, 3);

    const lawyerPage = await openPage(context);
    await clickLink(lawyerPage, "Check a receipt");
    await chooseFiles(lawyerPage, "Receipt", { [receipt.name]: receipt.content });
    await chooseFiles(lawyerPage, "Document", { "exhibit.pdf": exhibit });
    await waitForText(lawyerPage, 'as “case 7/Anlage "Ä".pdf” of this filing');
    await waitForText(lawyerPage, "as the account itself claims");
    await checkLayout(lawyerPage, "filing-check");
    await chooseFiles(lawyerPage, "Document", { "other.pdf": randomBytes(50_000) });
    await waitForText(lawyerPage, "The receipt is not for this document.");

    await chooseFiles(page, "Choose files", { "sealed.pdf": randomBytes(100) });
    await page.getByLabel("Folder in").fill("case 8");
    await page.getByLabel("One filing").check();
    await page.getByLabel(/^\s*Private/).check();
    await clickButton(page, "Store 1 file privately as one filing");
    await waitForText(page, "4 of 4 files saved.");
    assert.equal((await callGateway("account/files?prefix=case%208/", clerk.token)).files[0].encrypted, true);
  });

  test("stored content is free under any name until its real end of term, and the maximum is close", async (context) => {
    const [page, content] = [await openPage(context, payer.token), randomBytes(1_200_000)];
    await storeFile("scan.tiff", content, payer.token);
    const expiresAt = new Date(Date.now() + 200 * 86_400_000);
    await page.route(/\/v1\/account\/files/, async (route) => {
      const json = await (await route.fetch()).json();
      for (const file of json.files) file.expires_at = expiresAt.toISOString();
      await route.fulfill({ json });
    });
    await chooseFiles(page, "Choose files", { "scan.tiff": content, "copy.tiff": content });
    const date = expiresAt.toLocaleDateString("en-US", { dateStyle: "medium" });
    await waitForText(page, `Price: 0 credits for storage until ${date}.`);
    await waitForText(page, "already stored under another name");

    const files = Array.from({ length: 70 }, (_, index) => [`${index}.pdf`, Buffer.from(`${index % 69} of 69`)]);
    await chooseFiles(page, "Choose files", Object.fromEntries(files));
    await waitForText(page, "Price: 690,542 credits");
    const [balance, maxPrice] = [await fetchBalance(payer.token), await readMaxPrice(page)];
    await clickButton(page, "Store 72 files publicly");
    await waitForText(page, "72 of 72 files saved.");
    const charge = balance - (await fetchBalance(payer.token));
    assert(charge <= maxPrice && maxPrice < 1.8 * charge, `the charge is ${charge}, and the maximum ${maxPrice}`);
  });

  test("with credits for two files, the third fails as soon as they are saved", async (context) => {
    const amount = String((await fetchBalance(poorClient.token)) - 280_000);
    runCommand("withdraw", amount, "--reference=bank", "--config", poorClient.config);
    const page = await openPage(context, poorClient.token);
    const files = ["a", "b", "c"].map((name) => [name, randomBytes(100_000)]);
    await chooseFiles(page, "Choose files", Object.fromEntries(files));
    await clickButton(page, "Store 3 files publicly");
    await waitForText(page, "2 of 3 files saved.");
    // A deal that has been sent fails only at its expiry, after 30 time units.
    await page.getByText("2 of 3 files saved. 1 failed.").waitFor({ timeout: 15_000 });
  });

  test("a look-up recovers, follows the history, and names a replaced and withheld file for its owner", async (context) => {
    orderId = (await storeFile("order.pdf", order, owner.token)).file_id;
    await storeFile("order.pdf", randomBytes(100), owner.token);
    const page = await openPage(context, owner.token);
    await page.route(/\/files\/.*\/status/, (route) => route.abort(), { times: 1 });
    await page.goto(`/#${orderId}`);
    await waitForText(page, "The gateway does not answer.");
    runCommand("withhold", orderId, "--reason=first order", "--config", owner.config);
    await waitForText(page, "This account stored it, and can download it.");
    await waitForText(page, "Former name");
    const download = await clickDownload(page.getByRole("main"), "Download");
    assert.deepEqual([download.name, download.content], ["order.pdf", order]);
    await waitForText(page, "“first order”");
    await page.route(/\/history/, async (route) => {
      const json = await (await route.fetch()).json();
      json.events.push({ ...json.orders[0], type: "audit_failed" });
      await route.fulfill({ json });
    });
    await waitForText(page, "A copy failed a check");
  });
});

test("with five of seven operators down, a clerk signs in, reads a withheld file and gets an acceptance", async (context) => {
  const status = await callGateway(`files/${orderId}/status`, owner.token);
  const holderIds = [...status.replicas, ...status.standbys].map((replica) => replica.operator_id);
  const rankNode = (/** @type {{operator_id: string}} */ node) => holderIds.indexOf(node.operator_id);
  const nodes = cluster.nodes.toSorted(
    (/** @type {any} */ left, /** @type {any} */ right) => rankNode(right) - rankNode(left),
  );
  const stoppedNodes = nodes.filter((/** @type {any} */ node) => rankNode(node) !== 0).slice(0, 5);
  for (const node of stoppedNodes) process.kill(node.pid, "SIGKILL");
  const publicPage = await openPage(context);
  await waitForText(publicPage, "The archive is paused");
  await publicPage.goto(`/#${orderId}`);
  await waitForText(publicPage, "This file is withheld from the public.");

  const page = await openPage(context, owner.token);
  await page.goto(`/#${orderId}`);
  assert.deepEqual((await clickDownload(page.getByRole("main"), "Download")).content, order);
  await clickLink(page, "Store files");
  await chooseFiles(page, "Choose files", { "appeal.pdf": randomBytes(100) });
  await findRow(page, "It cannot be checked now").getByLabel("Store it anyway").check();
  await clickButton(page, "Store 1 file publicly");
  const acceptance = await clickDownload(findRow(page, "appeal.pdf"), "Download proof of acceptance");
  await checkLayout(page, "accepted");
  await assertNoText(page, "Download receipt");
  runCommand("verify", "--acceptance", acceptance.path, "--genesis", cluster.genesis);
  await clickLink(page, "Check a receipt");
  await chooseFiles(page, "Receipt", { [acceptance.name]: acceptance.content });
  await waitForText(page, "This is a proof of acceptance, not a receipt.");
});
