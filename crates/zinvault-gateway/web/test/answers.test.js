/** @file Checks that the page's prices, warnings and verdicts stay true when the archive changes behind it. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { assertNoText, callGateway, chooseFiles, clickButton, clickDownload, clickLink } from "./browser.js";
import { checkLayout, cluster, findRow, openPage, waitForText } from "./browser.js";

/** @import { Page } from "playwright-core" */

const WRITE_DOCX_SCRIPT =
  "import os, sys, zipfile; z = zipfile.ZipFile(sys.stdout.buffer, 'w'); z.writestr('[Content_Types].xml', os.urandom(999)); z.writestr('word/document.xml', ''); z.close()";
const [owner, otherOwner, payer] = cluster.clients;

/** @type {(name: string, body: Buffer, token?: string) => Promise<{file_id: string}>} */
const storeFile = (name, body, token = owner.token) =>
  callGateway(`files?${new URLSearchParams({ name, wait_ms: "180000" })}`, token, body);

/** @type {(page: Page, name: string, content: Buffer) => Promise<void>} */
async function selectFile(page, name, content) {
  await chooseFiles(page, "Choose files", { [name]: content });
  await waitForText(page, "Store 1 file publicly");
}

test("a file in the second half of its term has its full price, and gets the latest receipt", async (context) => {
  const [page, content] = [await openPage(context, owner.token), randomBytes(100)];
  await storeFile("term.pdf", content);
  await page.route(/\/v1\/account\/files/, async (route) => {
    const json = await (await route.fetch()).json();
    json.files[0].expires_at = new Date(Date.now() + 600_000).toISOString();
    await route.fulfill({ json });
  });
  await selectFile(page, "term.pdf", content);
  await assertNoText(page, "Price: 0 credits");
  await waitForText(page, "for a new term");
  const [request] = await Promise.all([page.waitForRequest(/\/receipt\?/), clickButton(page, "Store 1 file publicly")]);
  assert.equal(new URL(request.url()).searchParams.get("latest"), "true");
});

test("a name that was taken after the quote gets a warning, and a replaced file is found by its id", async (context) => {
  const page = await openPage(context, owner.token);
  await selectFile(page, "deed.pdf", randomBytes(100));
  const { file_id: firstId } = await storeFile("deed.pdf", randomBytes(100));
  await clickButton(page, "Store 1 file publicly");
  await findRow(page, "Another file has this name.").getByLabel("Store it anyway").check();
  await clickButton(page, "Store 1 file publicly");
  await waitForText(page, "1 of 1 file saved.");
  await clickLink(page, "My files");
  await page.getByRole("searchbox").fill(firstId);
  await waitForText(page, "This account stored this file on");
  await page.getByRole("searchbox").fill("0".repeat(64));
  await waitForText(page, "This account has stored no file with this id.");
});

test("a name whose other upload is still pending gets a warning", async (context) => {
  const page = await openPage(context, owner.token);
  await selectFile(page, "lease.pdf", randomBytes(100));
  const storeOtherFileFirst = async (/** @type {import("playwright-core").Route} */ route) => {
    await callGateway("files?wait=false&name=lease.pdf", owner.token, randomBytes(50));
    await route.continue();
  };
  await page.route(/\/v1\/files\?/, storeOtherFileFirst, { times: 1 });
  await clickButton(page, "Store 1 file publicly");
  await waitForText(page, "Another upload or change has used this name meanwhile.");
  await clickButton(page, "Store it anyway");
  await waitForText(page, "1 of 1 file saved.");
  assert.equal((await callGateway("account/files?prefix=lease.pdf", owner.token)).files[0].size, 100);
});

test("a pending upload of the same file is not reported as another file", async (context) => {
  const [page, content] = [await openPage(context, owner.token), randomBytes(100)];
  await selectFile(page, "will.pdf", content);
  const storeSameFileFirst = async (/** @type {import("playwright-core").Route} */ route) => {
    await callGateway("files?wait=false&name=will.pdf", owner.token, content);
    await route.continue();
  };
  await page.route(/\/v1\/files\?/, storeSameFileFirst, { times: 1 });
  await clickButton(page, "Store 1 file publicly");
  await page.getByText(/Store it anyway|1 of 1 file saved/).waitFor();
  await assertNoText(page, "Another file");
});

test("the stated maximum covers the charge, and an objection ends with the other upload", async (context) => {
  const page = await openPage(context, payer.token);
  const { balance } = await callGateway("account", payer.token);
  await selectFile(page, "map.pdf", randomBytes(100));
  const text = await page.getByText("the total is at most").innerText();
  const maxPrice = Number(/at most ([\d,]+)/.exec(text)?.[1].replaceAll(",", ""));
  await clickButton(page, "Store 1 file publicly");
  await waitForText(page, "0 of 1 file saved.");
  await chooseFiles(page, "Choose files", { "map.pdf": randomBytes(100) });
  await waitForText(page, "Another file on this page has the same name.");
  await waitForText(page, "Another file has this name.");
  await assertNoText(page, "Another file on this page");
  const charge = balance - (await callGateway("account", payer.token)).balance;
  assert(charge > 0 && charge <= maxPrice, `the charge is ${charge}, and the maximum ${maxPrice}`);
});

test("signing out cannot be cancelled halfway", async (context) => {
  const page = await openPage(context, owner.token);
  await page.removeAllListeners("dialog");
  page.on("dialog", (dialog) => dialog.dismiss());
  await selectFile(page, "unsent.pdf", randomBytes(100));
  await clickButton(page, "Sign out");
  await page.getByLabel("Access token").waitFor();
});

test("a verdict is cleared when the same path is chosen again", async (context) => {
  const [page, content] = [await openPage(context), randomBytes(100)];
  const { file_id: fileId } = await storeFile("checked.pdf", content);
  const receipt = await (await page.request.get(`/v1/files/${fileId}/receipt`)).body();
  await clickLink(page, "Check a receipt");
  for (const id of ["#check-document", "#check-receipt"]) {
    await chooseFiles(page, "Receipt", { "receipt.json": receipt });
    await chooseFiles(page, "Document", { "checked.pdf": content });
    await waitForText(page, "it is for this document");
    await page.dispatchEvent(id, "cancel");
    await assertNoText(page, "is valid");
    assert.equal(await page.inputValue(id), "");
  }
});

test("a file's page follows its state, and explains it", async (context) => {
  const [page, ownerPage] = [await openPage(context), await openPage(context, owner.token)];
  const content = execFileSync("python3", ["-c", WRITE_DOCX_SCRIPT]);
  const { file_id: fileId } = await callGateway("files?wait=false&name=letter.docx", owner.token, content);
  await page.goto(`/#${fileId}`);
  await waitForText(page, "This file is not saved yet.");
  await waitForText(page, "This file is saved, and it can be read now.");
  assert.match((await clickDownload(page.getByRole("main"), "Download")).name, /\.docx$/);

  await callGateway(`files/${fileId}/receipt?wait_ms=180000`, owner.token);
  execFileSync(cluster.gateways[0].command[0], ["withhold", fileId, "--reason=order", "--config", owner.config]);
  await waitForText(page, "This file is withheld from the public.");
  await ownerPage.goto(`/#${fileId}`);
  await waitForText(ownerPage, "This account stored it, and can download it.");
  await assertNoText(ownerPage, "can sign in");

  await storeFile("copy.docx", content, otherOwner.token);
  await waitForText(page, "it is public, because another account has stored the same content");
});

test("a file's page shows what its operators declare, as text", async (context) => {
  const [page, { file_id: fileId }] = [await openPage(context), await storeFile("declared.pdf", randomBytes(100))];
  const operatorId = (await callGateway(`files/${fileId}/status`, owner.token)).replicas[0].operator_id;
  const node = cluster.nodes.find((/** @type {{operator_id: string}} */ node) => node.operator_id === operatorId);
  const name = '<img src=x onerror="throw 1">';
  const options = ["--name", name, "--site", "מרכז 7", "--config", join(dirname(node.config), "owner.toml")];
  execFileSync(node.command[0], ["operator", "update", operatorId, ...options]);
  await page.goto(`/#${fileId}`);
  await waitForText(page, `Declares name “${name}”, site “מרכז 7”`);
  assert.equal(await page.getByRole("main").locator("img").count(), 0);
  await checkLayout(page, "declarations");
});

test("a limited token stores in its folder and within its budget", async (context) => {
  const [program, ...options] = cluster.gateways[0].command;
  /** @type {(name: string, ...limits: string[]) => string} */
  const createToken = (name, ...limits) => {
    const command = ["gateway", "token", "create", name, ...limits, "--account", owner.account_id, "--json"];
    return JSON.parse(execFileSync(program, [...command, "--config", options.at(-1)], { encoding: "utf8" })).token;
  };
  const prices = await callGateway("prices", owner.token);
  const budget = `--budget=${Math.floor(1.5 * prices.price_per_file)}`;
  const page = await openPage(context, createToken("anna", "--scopes=list,write", "--prefix=anna", budget));
  await waitForText(page, "left in your monthly budget");
  await selectFile(page, "motion.pdf", randomBytes(100));
  await page.getByLabel("Folder in").fill("bob");
  await waitForText(page, "allows only the folder “anna/”");
  await page.getByLabel("Folder in").fill("anna");
  await clickButton(page, "Store 1 file publicly");
  await waitForText(page, "1 of 1 file saved.");
  await selectFile(page, "reply.pdf", randomBytes(100));
  await waitForText(page, "Your monthly budget does not cover all of this.");
  await clickButton(page, "Store 1 file publicly");
  await waitForText(page, "has used up its budget for this month");
  await clickLink(page, "My files");
  await waitForText(page, "anna/motion.pdf");
  await assertNoText(page, "term.pdf");

  const readerPage = await openPage(context, createToken("reader", "--scopes=read"));
  await chooseFiles(readerPage, "Choose files", { "motion.pdf": randomBytes(100) });
  await waitForText(readerPage, "Your access token does not allow storing files.");
  await clickLink(readerPage, "My files");
  await waitForText(readerPage, "Your access token does not allow this.");
});
