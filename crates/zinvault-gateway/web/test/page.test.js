/** @file Uses the page as a clerk and as a lawyer do. The cluster tests start it, and its last test kills the nodes. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { assertNoText, checkLayout, chooseFiles, clickButton, clickDownload, clickLink } from "./browser.js";
import { cluster, findRow, openPage, submitToken, waitForText } from "./browser.js";

const UPLOAD_ROUTE = /\/v1\/files\?/;
const READ_ZIP_SCRIPT =
  "import json, sys, zipfile; z = zipfile.ZipFile(sys.argv[1]); print(json.dumps({n: z.read(n).decode() for n in z.namelist()}))";
const MARKUP_NAME = "<img src=x onerror=alert(1)> & #1?.svg";

const filing = Buffer.concat([Buffer.from("%PDF-1.7\n"), randomBytes(280_000)]);
const drawing = Buffer.from(
  `<svg xmlns="http://www.w3.org/2000/svg"><script>localStorage.hasRun = 1</script><!-- ${Date.now()} --></svg>`,
);
/** @type {Buffer} The receipt of `filing`, which the first test stores. */
let receipt;
const getFilingId = () => JSON.parse(String(receipt)).file_id;

/** @type {(status: number, code: string) => (route: import("playwright-core").Route) => Promise<void>} */
const createErrorHandler = (status, code) => (route) =>
  route.fulfill({ status, headers: { "Retry-After": "1" }, json: { error: { code, message: "injected failure" } } });

test("a clerk stores files", async (context) => {
  const page = await openPage(context);

  await context.test("a wrong token is explained", async () => {
    for (const token of ["wrong", "“quoted”"]) {
      await submitToken(page, token);
      await waitForText(page, "This access token is not known here.");
    }
    await checkLayout(page, "sign-in");
    await submitToken(page, ` ${cluster.clients[0].token} `);
    await waitForText(page, "Sign out");
  });

  await context.test("the price comes first, and an empty file needs a confirmation", async () => {
    await chooseFiles(page, "Choose files", { "Müller v. State.pdf": filing, "empty.txt": Buffer.alloc(0) });
    await waitForText(page, "Price: 290,009 credits");
    await waitForText(page, "1 file will be left out.");
    await chooseFiles(page, "Choose files", { [MARKUP_NAME]: drawing });
    await page.getByLabel("Folder in").fill("/2027\\case 1042/");
    await waitForText(page, "Store 2 files publicly");
    await checkLayout(page, "selection");
    await findRow(page, "This file is empty").getByLabel("Store it anyway").check();
  });

  await context.test("a reload keeps unsent files, pending files and receipts", async () => {
    await page.route(UPLOAD_ROUTE, (route) => route.abort());
    await clickButton(page, "Store 3 files publicly");
    await waitForText(findRow(page, MARKUP_NAME), "The gateway does not answer, so this page will try again");
    await page.reload();
    await page.unrouteAll();
    await waitForText(page, "You can close this page");
    await page.reload();
    await waitForText(page, /Not saved yet. Waiting for confirmations, \d of 6/);
    await checkLayout(page, "uploading");
    await waitForText(page, "3 of 3 files saved.");
    await page.reload();
    const download = await clickDownload(findRow(page, "Müller"), "Download receipt");
    assert.equal(download.name, "2027 - case 1042 - Müller v. State.pdf.receipt.json");
    receipt = download.content;
    assert.equal(JSON.parse(String(receipt)).price, 290_009);
    await checkLayout(page, "saved");
  });

  await context.test("all receipts download as one ZIP archive", async () => {
    const { path } = await clickDownload(page.getByRole("main"), "Download all receipts");
    const entries = JSON.parse(execFileSync("python3", ["-c", READ_ZIP_SCRIPT, path], { encoding: "utf8" }));
    assert.equal(Object.keys(entries).length, 3);
    assert.equal(entries["2027/case 1042/Müller v. State.pdf.receipt.json"], String(receipt));
  });

  await context.test("the files are listed, found and downloaded under their names", async () => {
    await clickLink(page, "My files");
    await waitForText(page, MARKUP_NAME);
    await checkLayout(page, "files");
    assert.equal((await clickDownload(findRow(page, "empty.txt"), "Download")).content.length, 0);
    await page.getByRole("searchbox").fill("absent");
    await waitForText(page, "No name contains all of these words.");
    await page.getByRole("searchbox").fill("MÜLLER 1042");
    const download = await clickDownload(page.getByRole("listitem"), "Download");
    assert.deepEqual([download.name, download.content], ["Müller v. State.pdf", filing]);
  });

  await context.test("a name that is taken is never replaced without a question", async () => {
    await clickLink(page, "Store files");
    await chooseFiles(page, "Choose files", { "Müller v. State.pdf": filing, "empty.txt": Buffer.from("other") });
    await chooseFiles(page, "Choose files", { "empty.txt": Buffer.from("third") });
    await page.getByLabel("Folder in").fill("2027/case 1042");
    await waitForText(page, "Price: 0 credits");
    await waitForText(page, "Another file has this name.");
    await waitForText(page, "Another file on this page has the same name.");
    await checkLayout(page, "conflicts");
    await page.getByLabel("Name for empty.txt").last().fill("third.txt");
    await waitForText(page, "Store 2 files publicly");
    await clickButton(page, "Remove all");
  });

  await context.test("stored markup is downloaded, and never runs", async () => {
    await clickLink(findRow(page, MARKUP_NAME), "Details");
    assert.deepEqual((await clickDownload(page.getByRole("main"), "Download")).content, drawing);
    const openUrl = "location = `v1/files/${location.hash.slice(1)}`";
    await Promise.all([page.waitForEvent("download"), page.evaluate(openUrl)]);
    assert.equal(await page.evaluate("localStorage.hasRun ?? document.querySelector('img')"), null);
  });

  await context.test("the next account sees nothing of the last one", async () => {
    await clickLink(page, "Store files");
    await clickButton(page, "Sign out");
    await submitToken(page, cluster.clients[2].token);
    await waitForText(page, "Sign out");
    await clickLink(page, "My files");
    await waitForText(page, "This account has stored no files yet.");
    assert.equal(await page.getByText("Müller").count(), 0);
  });
});

test("a lawyer checks a receipt without an account", async (context) => {
  const page = await openPage(context);
  await clickLink(page, "Check a receipt");

  await context.test("the verdict follows the inputs, and the document is not sent", async () => {
    let postCount = 0;
    page.on("request", (request) => (postCount += Number(request.method() === "POST")));
    await chooseFiles(page, "Receipt", { "filing.pdf": filing });
    await waitForText(page, "This file is not a receipt.");
    assert.equal(postCount, 0);
    await chooseFiles(page, "Receipt", { "receipt.json": Buffer.from(`\ufeff${receipt}`, "utf16le") });
    await waitForText(page, "No document has been compared with it.");
    await chooseFiles(page, "Document", { "altered.pdf": Buffer.from(filing).fill("%", 4, 5) });
    await waitForText(page, "The receipt is not for this document.");
    await assertNoText(page, "is valid");
    await chooseFiles(page, "Document", { "filing.pdf": filing });
    await waitForText(page, "The receipt is valid, and it is for this document.");
    await chooseFiles(page, "Receipt", { "altered.json": Buffer.from(String(receipt).replace("290009", "1")) });
    await assertNoText(page, "is valid");
    await waitForText(page, "This receipt is not valid.");
    assert.equal(postCount, 4);
    await chooseFiles(page, "Receipt", { "receipt.json": receipt });
    await waitForText(page, "it is for this document");
    await checkLayout(page, "check");
  });

  await context.test("the link to the copies works every time", async () => {
    for (let round = 0; round < 2; round += 1) {
      await clickLink(page, "Check a receipt");
      await clickLink(page, "See whether the copies exist today");
      await waitForText(page, "This file is saved, and it can be read now.");
      await page.getByLabel(/^\s*File id/).fill("0".repeat(64 - round));
      await assertNoText(page, "This file is saved");
      await clickButton(page, "Look up");
      await waitForText(page, round ? "This is not a file id." : "The archive has no file with this id.");
    }
  });

  await context.test("a look-up shows the copies and the history, and names the download by its type", async () => {
    await page.getByLabel(/^\s*File id/).fill(`"file_id": "${getFilingId().toUpperCase()}",`);
    await clickButton(page, "Look up");
    await waitForText(page, "3 of 3 on record");
    await findRow(page, "Stored").waitFor();
    const download = await clickDownload(page.getByRole("main"), "Download");
    assert.deepEqual([download.name, download.content], [`document-${getFilingId().slice(0, 8)}.pdf`, filing]);
    await checkLayout(page, "lookup");
  });

  await context.test("the plots show the uploads", async () => {
    await clickLink(page, "Network");
    const points = await page.getByRole("img", { name: "Upload rate" }).locator("polyline").getAttribute("points");
    assert(new Set(points?.split(" ").map((point) => point.split(",")[1])).size > 1, "the upload rate is constant");
    assert.equal(await page.getByRole("img", { name: /over time/ }).count(), 3);
    await checkLayout(page, "network");
    await page.goBack();
  });

  await context.test("451 is explained, the receipt stays available, and the owner can download", async () => {
    /** @param {string[]} options */
    const runCommand = (...options) =>
      execFileSync(cluster.gateways[0].command[0], [...options, getFilingId(), "--config", cluster.clients[0].config]);
    runCommand("withhold", "--reason=<b>order_17</b>");
    await clickButton(page, "Look up");
    await waitForText(page, "This file is withheld from the public.");
    await waitForText(findRow(page, "Withheld"), "“<b>order_17</b>”");
    await assertNoText(page, /^Download$/);
    await clickDownload(page.getByRole("main"), "Download receipt");
    await checkLayout(page, "withheld");

    const ownerPage = await openPage(context, cluster.clients[0].token);
    await ownerPage.goto(`/#${getFilingId()}`);
    const download = await clickDownload(ownerPage.getByRole("main"), "Download");
    assert.deepEqual([download.name, download.content], ["Müller v. State.pdf", filing]);
    runCommand("reinstate");
  });
});

test("a reload right after storing many files drops none of them", async (context) => {
  const page = await openPage(context, cluster.clients[3].token);
  await page.route(UPLOAD_ROUTE, (route) => route.abort());
  const names = Array.from({ length: 200 }, (_, index) => `${index}.pdf`);
  await chooseFiles(page, "Choose files", Object.fromEntries(names.map((name) => [name, Buffer.from(name)])));
  await clickButton(page, "Store 200 files publicly");
  await waitForText(page, "Keep this page open");
  await page.reload();
  await waitForText(page, "0 of 200 files saved.");
});

test("one upload gets through 402, 429 and 410", async (context) => {
  const page = await openPage(context, cluster.clients[1].token);
  const account = { account_id: cluster.clients[1].account_id, balance: 5 };
  await page.route("**/v1/account", (route) => route.fulfill({ json: account }));
  await page.route(UPLOAD_ROUTE, createErrorHandler(402, "insufficient_balance"));
  await chooseFiles(page, "Choose files", { "deed.pdf": randomBytes(100) });
  await waitForText(page, "The account cannot pay for all of this.");
  await clickButton(page, "Store 1 file publicly");
  await waitForText(page, "Nothing was charged. Ask your administrator to add credits");
  await assertNoText(page, "injected failure");
  await checkLayout(page, "failure");

  await page.unrouteAll();
  await page.route(UPLOAD_ROUTE, createErrorHandler(429, "busy"), { times: 2 });
  await page.route(/\/receipt\?/, createErrorHandler(410, "upload_failed"), { times: 1 });
  await clickButton(page, "Try again");
  await waitForText(page, "The gateway is busy, so this page will try again by itself.");
  await waitForText(page, "The archive did not save this file.");
  await page.reload();
  await waitForText(page, "0 of 1 file saved. 1 failed.");
  await clickButton(page, "Try again");
  await waitForText(page, "1 of 1 file saved.");
});

test("an outage is announced, and an unreadable file shows no copies", async (context) => {
  const page = await openPage(context);
  const status = await (await page.request.get(`/v1/files/${getFilingId()}/status`)).json();
  const holderIds = [...status.replicas, ...status.standbys].map((replica) => replica.operator_id);
  for (const node of cluster.nodes) if (holderIds.includes(node.operator_id)) process.kill(node.pid, "SIGKILL");
  await waitForText(page, "The archive is paused");
  await page.goto(`/#${getFilingId()}`);
  await waitForText(page, "This file cannot be read right now.");
  await assertNoText(page, "3 of 3");
  await checkLayout(page, "outage");

  await page.context().setOffline(true);
  await waitForText(page.getByRole("alert"), "The gateway does not answer.");
});
