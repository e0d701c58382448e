// Drives the console of a real cluster in headless Chromium. CHROMIUM names the browser if it is
// not on the PATH, and SCREENSHOT a file for a picture of the page.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const NODES = 3;
const HTTP_OFFSET = 3000;
const MARKUP = '<img src="x" onerror="document.title=1">';
const program = fileURLToPath(new URL("../winnow", import.meta.url));
const folder = mkdtempSync(join(tmpdir(), "winnow-console-"));
const problems = [];
let base;
let browser;
let page;

const winnow = (...words) => execFileSync(program, words, { stdio: "inherit" });

function isFree(port) {
  return new Promise((answer) => {
    const server = createServer().once("error", () => answer(false));
    server.listen(port, "127.0.0.1", () => server.close(() => answer(true)));
  });
}

async function freeBasePort() {
  for (;;) {
    const port = 20000 + Math.floor(Math.random() * 8000);
    const needed = [0, 1000, 2000, HTTP_OFFSET].flatMap((offset) =>
      Array.from({ length: NODES }, (_, node) => port + offset + node),
    );
    if ((await Promise.all(needed.map(isFree))).every(Boolean)) return port;
  }
}

function findChromium() {
  try {
    return process.env.CHROMIUM ?? execFileSync("which", ["chromium"]).toString().trim();
  } catch {
    throw new Error("Install Chromium (Debian: apt-get install chromium), or set CHROMIUM.");
  }
}

async function post(path, body, type = "text/plain") {
  const headers = { "content-type": type };
  const response = await fetch(base + path, { method: "POST", body, headers });
  assert.equal(response.status, 200, await response.text());
}

function trades(from, count, change = (trade) => trade) {
  const lines = Array.from({ length: count }, (_, i) => {
    const n = from + i;
    return JSON.stringify(
      change({
        trade_id: `XLON-${String(n).padStart(9, "0")}`,
        business_time: new Date(Date.UTC(2026, 2, 2, 8) + n * 37).toISOString(),
        account: `ACC-${(n * 7919) % 50000}`,
        symbol: ["VOD", "BARC", "AZN", "SHEL"][n % 4],
        quantity: 100 * (1 + (n % 40)),
        amount: (((n * 104729) % 9000000) / 100).toFixed(2),
      }),
    );
  });
  return post("tables/trades/rows", lines.join("\n"), "application/x-ndjson");
}

async function run(sql) {
  await page.fill("#sql", sql);
  await page.click("#run");
}

const shows = (selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

before(async () => {
  const executablePath = findChromium();
  const port = await freeBasePort();
  winnow("cluster", "up", "--nodes", NODES, "--dir", folder, "--port", port, "--memory", "600m");
  base = `http://127.0.0.1:${port + HTTP_OFFSET}/`;
  await post(
    "query",
    "CREATE TABLE trades (trade_id text PRIMARY KEY, business_time timestamptz, account text," +
      " symbol text, quantity bigint, amount numeric(18,2))",
  );
  await trades(0, 50000);
  await trades(100, 250);
  await trades(700, 2, (trade) => ({ ...trade, amount: "1250.00" }));
  await trades(9000, 1, (trade) => ({ ...trade, account: "ACC-17", quantity: 50 }));
  browser = await chromium.launch({ executablePath });
  page = await browser.newPage({ viewport: { width: 1280, height: 900 } });
  page.setDefaultTimeout(60000);
  page.on("pageerror", (error) => problems.push(error.message));
  await page.goto(base);
});

after(async () => {
  await browser?.close();
  winnow("cluster", "down", "--dir", folder);
  rmSync(folder, { recursive: true });
  assert.deepEqual(problems, []);
});

test("shows coverage, nodes and duplicates", async () => {
  await shows("#watermark", "50,253");
  await shows("#nodes", "leader");
  assert.equal(await page.locator("#nodes tbody tr").count(), NODES);
  const cells = await page.locator("#tables td").allTextContents();
  assert.deepEqual(cells, ["trades", "50,000", "253", "0.50%"]);
});

test("marks where the latest resends differ from their winners", async () => {
  await shows("#resends", "ACC-17");
  const marked = await page.locator("#resends tr:nth-child(even) .differs").allTextContents();
  assert.deepEqual(marked, ["ACC-17", "50", "1250.00", "1250.00"]);
});

test("follows new rows and answers queries", async () => {
  await trades(50000, 50000);
  await trades(60000, 250);
  await shows("#watermark", "100,503");
  await run("SELECT symbol, count(*), sum(amount) FROM trades GROUP BY symbol ORDER BY symbol");
  await shows("#answer-note", "4 rows");
  await shows("#answer tbody tr", /^AZN25000/);
  if (process.env.SCREENSHOT)
    await page.screenshot({ path: process.env.SCREENSHOT, fullPage: true });
  await run("UPDATE trades SET amount = 0");
  await shows("#answer-note", "A correction is a new row");
});

test("shows users' text as text", async () => {
  const table = `"${MARKUP.replaceAll('"', '""')}"`;
  await post("query", `CREATE TABLE ${table} (k int PRIMARY KEY, ${table} text)`);
  await post("query", `INSERT INTO ${table} VALUES (1, 'first'), (1, '${MARKUP}')`);
  await page.selectOption("#table", MARKUP);
  await shows("#resends td", MARKUP);
  await run(`SELECT * FROM raw.${table}`);
  await shows("#answer td", MARKUP);
  assert.equal(await page.locator("img").count(), 0);
});

test("shows every digit of a long amount", async () => {
  const amount = "123456789012345678901234567890123456.78";
  await run(`SELECT ${amount}, to_char(0.5, '0.00') || repeat('0', 70) || ' end'`);
  await shows("#answer td", amount);
  const clipped = (cells) => cells.filter((cell) => cell.scrollWidth > cell.clientWidth).length;
  assert.equal(await page.locator("#answer td").evaluateAll(clipped), 0);
});

test("runs a block up to its first error, and refreshes", async () => {
  await run(`CREATE TABLE pasted (k int PRIMARY KEY, v text); -- a comment; with a semicolon
    INSERT INTO pasted SELECT g, 'a;b' FROM generate_series(1, 25) g;
    INSERT INTO pasted SELECT g, 'v' || g FROM generate_series(1, 25) g ORDER BY g;
    SELECT count(*) FROM pasted; SELECT 1 / 0; DROP TABLE pasted`);
  await shows("#answer-note", /^CREATE TABLE\nINSERT 0 25\nINSERT 0 25\n1 row\ndivision by zero/);
  await shows("#tables tr", /^pasted2525/);
});

test("counts the resends that differ, and pages through them", async () => {
  await page.selectOption("#table", "pasted");
  await shows("#resends-note", "25 differ among all duplicates. Showing 1 to 10.");
  for (const range of ["11 to 20", "21 to 25"]) {
    await page.click("#older");
    await shows("#resends-note", range);
  }
  await shows("#resends td", /^v1$/);
  assert.ok(await page.isDisabled("#older"));
  await page.click("#newer");
  await shows("#resends-note", "11 to 20");
});

test("shows the first rows of a wide answer, and an error that follows many rows", async () => {
  await run("SELECT g, repeat('x', 2500) FROM generate_series(1, 10000) g");
  await shows("#answer-note", /10,000 rows; the first \d+ are shown/);
  await run("SELECT repeat('x', 100), 1 / (50000 - g) FROM generate_series(1, 50000) g");
  await shows("#answer-note", "division by zero");
});

test("says what took effect before a stop", async () => {
  await run(`INSERT INTO pasted VALUES (100, 'kept');
    SELECT count(*) FROM generate_series(1, 100000000000)`);
  await shows("#tables tr", /^pasted26/);
  await page.click("#run");
  await shows("#answer-note", /^INSERT 0 1\ncanceling statement/);
});

test("says when a node is down", async () => {
  process.kill(Number(readFileSync(join(folder, "node-2.pid"), "utf8")), "SIGKILL");
  await shows("#state", "Nodes down: 1");
  await shows("#nodes tr", /^node-2.*down/);
});

test("says who is down when no majority is left to record it", async () => {
  process.kill(Number(readFileSync(join(folder, "node-1.pid"), "utf8")), "SIGKILL");
  await shows("#state", /no majority.*Nodes down: 2/);
  await shows("#nodes tr", /^node-1.*down/);
  await run("SELECT missing_copies > 0, may_lose, settled FROM sys.coverage");
  await shows("#answer tbody tr", /^true0false$/);
});
