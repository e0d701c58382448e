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
const SETTLE_MS = 1000;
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
    // Below the ports of the Java tests, and with an HTTP port above those that browsers block.
    const port = 3800 + Math.floor(Math.random() * 1600);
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

async function post(path, body, headers = {}) {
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
  return post("tables/trades/rows", lines.join("\n"), { "content-type": "application/x-ndjson" });
}

async function run(sql) {
  await page.fill("#sql", sql);
  // A panel above that is refreshed can move the button from under a click.
  await page.press("#run:enabled", "Enter");
}

const shows = (selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

const stopButton = () => page.getByRole("button", { name: "Stop" });
const quoted = (name) => `"${name.replaceAll('"', '""')}"`;

const answered = () =>
  page.waitForFunction(() => document.getElementById("answer-note").textContent !== "Running");

async function noteOf(sql) {
  await run(sql);
  await answered();
  return page.textContent("#answer-note");
}

/** One press of the mouse, which the system counts as the given one of a series. */
async function press(selector, clickCount) {
  await page.hover(selector);
  await page.mouse.down({ clickCount });
  await page.mouse.up({ clickCount });
}

/** Gives the next presses this time, or their own again, so that a slow answer cannot part two. */
const timePresses = (ms) =>
  page.evaluate((value) => {
    if (value === undefined) Reflect.deleteProperty(UIEvent.prototype, "timeStamp");
    else Object.defineProperty(UIEvent.prototype, "timeStamp", { value, configurable: true });
  }, ms);

async function countOf(rows) {
  const body = `SELECT count(*)::int FROM ${rows}`;
  return (await (await fetch(`${base}query`, { method: "POST", body })).json()).rows[0][0];
}

/** Makes a table whose resends are its name and a number, and shows them. */
async function withResends(table, count) {
  const keys = `FROM generate_series(1, ${count}) g ORDER BY g`;
  await post("query", `CREATE TABLE ${table} (k int PRIMARY KEY, v text)`);
  await post("query", `INSERT INTO ${table} SELECT g, '' ${keys}`);
  await post("query", `INSERT INTO ${table} SELECT g, '${table}' || g ${keys}`);
  await page.selectOption("#table", table);
  await shows("#resends td", `${table}${count}`);
}

/** Keeps the page's queries that match from the node until the work is done. */
async function whileHolding(pattern, work) {
  let release;
  const released = new Promise((resolve) => {
    release = resolve;
  });
  await page.route("**/query", async (route) => {
    if (pattern.test(route.request().postData())) await released;
    await route.continue();
  });
  try {
    await work();
  } finally {
    release();
  }
}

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
  await page?.unrouteAll({ behavior: "ignoreErrors" });
  await browser?.close();
  winnow("cluster", "down", "--dir", folder);
  rmSync(folder, { recursive: true });
  assert.deepEqual(problems, []);
});

test("shows coverage, nodes and duplicates", async () => {
  await shows("#watermark", "50,253");
  await shows("#nodes", "leader");
  assert.equal(await page.locator("#nodes tbody tr").count(), NODES);
  const cells = [/^trades$/, /^50,000$/, /^253$/, /^0\.50%$/, /^[\d.]+ [kM]B$/, /^[\d.]+ [kM]?B$/];
  for (const [i, text] of cells.entries()) await shows(`#tables td:nth-child(${i + 1})`, text);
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
  const table = quoted(MARKUP);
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
  await stopButton().click();
  await shows("#answer-note", /^INSERT 0 1\ncanceling statement/);
});

test("a double press of Run runs once, however fast the answer comes", async () => {
  await post("query", "CREATE TABLE pressed (k int PRIMARY KEY)");
  const secondPresses = [
    () => press("#run", 2),
    () => press("#run", 1),
    () => page.press("#sql", "Control+Enter"),
  ];
  for (const [k, again] of secondPresses.entries()) {
    await timePresses(0);
    await run(`INSERT INTO pressed VALUES (${k})`);
    await answered();
    await timePresses(500);
    await again();
    await timePresses(undefined);
    await page.waitForTimeout(SETTLE_MS);
    assert.equal(await countOf(`raw.pressed WHERE k = ${k}`), 1);
  }
  await page.click("#run");
  await shows("#tables tr", /^pressed31/);
});

test("a double click on Stop neither runs again nor loses the answer", async () => {
  for (const [k, pauseMs] of [
    [10, 0],
    [11, 300],
  ]) {
    await run(`INSERT INTO pressed VALUES (${k}); SELECT pg_sleep(600)`);
    while ((await countOf(`pressed WHERE k = ${k}`)) === 0) await page.waitForTimeout(50);
    await stopButton().click();
    await page.waitForTimeout(pauseMs);
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });
    await page.waitForTimeout(SETTLE_MS);
    assert.equal(await countOf(`raw.pressed WHERE k = ${k}`), 1);
    await shows("#answer-note", /^INSERT 0 1\ncanceling statement/);
  }
});

test("says which statements were rolled back", async () => {
  const insert = (k) => `INSERT INTO pressed VALUES (${k})`;
  assert.match(await noteOf(`BEGIN; ${insert(20)}; ROLLBACK`), /^BEGIN\nINSERT, rolled back\nROLL/);
  assert.match(await noteOf(`BEGIN; ${insert(21)}`), /^BEGIN\nINSERT, rolled back\nthe block ends/);
  assert.match(
    await noteOf(`${insert(22)}; BEGIN; ${insert(23)}; DROP TABLE pasted; SELECT 1 / 0; COMMIT`),
    /^INSERT 0 1\nBEGIN\nINSERT, rolled back\nDROP TABLE, rolled back\ndivision by zero/,
  );
  assert.match(
    await noteOf(`BEGIN; SAVEPOINT a; ${insert(24)}; SAVEPOINT b; ${insert(25)}; SAVEPOINT b;
      RELEASE b; ROLLBACK TO b; COMMIT AND CHAIN; ${insert(26)}; ROLLBACK`),
    /INSERT 0 1\n.*INSERT, rolled back\n.*COMMIT\nINSERT, rolled back\n/s,
  );
  assert.equal(await countOf("pressed WHERE k IN (22, 24)"), 2);
  assert.equal(await countOf("pressed WHERE k >= 20"), 2);
});

test("refuses a SET that no statement follows, and says how long another holds", async () => {
  for (const sql of ["SET winnow.as_of = 1", "SET TimeZone = 'Asia/Tokyo'; SET winnow.fresh = on;"])
    assert.match(await noteOf(sql), /SET has no effect.*\n.*same run/);
  const call = "SELECT set_config('TimeZone', 'Asia/Tokyo', false)";
  assert.match(await noteOf(call), /SET has no effect/);
  assert.doesNotMatch(await noteOf(`${call}; SHOW TimeZone`), /no effect/);
  assert.match(await noteOf("BEGIN; SET winnow.fresh = on; COMMIT"), /SET has no effect/);
  assert.match(
    await noteOf("SET TimeZone = 'Asia/Tokyo'; SHOW TimeZone; RESET TimeZone"),
    /^SET, for this run only\n1 row\nRESET\n[\d,]+ ms$/,
  );
  await shows("#answer td", "Asia/Tokyo");
});

test("shows the place of a syntax error, and else of the statement that failed", async () => {
  for (const [sql, place, rest] of [
    ["SELECT 'from';\nSELECT '€😀',\n\t1 + from t", "Line 3, column 6", "from t"],
    ["SELECT '€😀' x y", "Line 1, column 15", "y"],
    ["SELECT 1;\nCREATE TABLE (k int)", "Line 2, column 14", "(k int)"],
    ["CREATE VIEW v AS\n  SELECT 1,, 2", "Line 2, column 12", ", 2"],
    ["INSERT INTO pressed\nSELECT 1 2 ON CONFLICT DO NOTHING", "Line 2, column 10", "2 ON"],
    ["INSERT INTO pressed VALUES (1),\n(2 3)", "Line 2, column 4", "3)"],
    ["SELECT 1;\nSELECT 'open", "Line 2, column 8", "'open"],
    ["/* open", "Line 1, column 1", "/* open"],
    ["SELECT 1,\n 2x", "Line 2, column 2", "2x"],
    ["SELECT 1 +; SELECT 2", "Line 1, column 11", "; SELECT 2"],
    ["SELECT 1;\n  TABLE nowhere", "In the statement at line 2, column 3", "TABLE nowhere"],
  ]) {
    await noteOf(sql);
    assert.equal((await page.textContent("#place")).split(":")[0], place, sql);
    const afterCaret = await page.$eval("#sql", (box) => box.value.slice(box.selectionStart));
    assert.equal(afterCaret.slice(0, rest.length), rest);
  }
});

test("keeps counting resends on a later page, and stays on that page", async () => {
  await withResends("paged", 25);
  await page.click("#older");
  await shows("#resends-note", "11 to 20");
  await post("query", "INSERT INTO paged SELECT g, 'late' || g FROM generate_series(1, 3) g");
  await shows("#resends-note", "28 differ among all duplicates. Showing 14 to 23.");
  await shows("#resends td", /^paged15$/);
  for (const range of ["Showing 4 to 13", "Showing 1 to 10"]) {
    await page.click("#newer");
    await shows("#resends-note", range);
  }
  await shows("#resends td", /^late3$/);
});

test("counts anew after an expiry, and tells of resends that it cannot compare", async () => {
  await withResends("aging", 25);
  await page.click("#older");
  await shows("#resends-note", "11 to 20");
  const body = "SELECT watermark()";
  const [[floor]] = (await (await fetch(`${base}query`, { method: "POST", body })).json()).rows;
  await run(`ALTER TABLE aging EXPIRE BEFORE ${floor};
    INSERT INTO aging VALUES (1, 'late'), (2, 'late'), (26, 'first'), (26, 'second')`);
  await shows(
    "#resends-note",
    /^2 of all duplicates cannot be compared.* 1 differs. Showing 1 to 1/,
  );
  await shows("#resends td", /^second$/);
});

test("never shows one table's resends under another's name", async () => {
  await withResends("one", 25);
  await withResends("other", 15);
  await whileHolding(/excluded\."one"/, async () => {
    await page.selectOption("#table", "one");
    assert.equal(await page.textContent("#resends"), "");
    assert.ok(await page.isDisabled("#older"));
  });
  await shows("#resends td", /^one25$/);
  await page.click("#older");
  await shows("#resends-note", "11 to 20");
  // In one transaction, since a page that saw no table of the chosen name would choose another.
  const swap = `BEGIN; ALTER TABLE one RENAME TO x; ALTER TABLE other RENAME TO one;
    ALTER TABLE x RENAME TO other; COMMIT`;
  await post("query", swap, { accept: "application/vnd.winnow.preview+jsonl" });
  await shows("#resends-note", "15 differ among all duplicates. Showing 1 to 10.");
});

test("gives a sign while it looks at all resends", async () => {
  await withResends("many", 2);
  await post("query", "INSERT INTO many SELECT 1, '' FROM generate_series(1, 100000)");
  await shows("#resends-note", "0 differ among the last 100,000 duplicates.");
  await whileHolding(/excluded\."many"/, async () => {
    await page.click("#all");
    assert.match(await page.textContent("#resends-note"), /^Looking at all/);
    assert.ok(await page.isVisible("#resends-progress"));
    assert.ok(await page.isDisabled("#all"));
  });
  await shows("#resends-note", "2 differ among all duplicates.");
  assert.ok(await page.isHidden("#resends-progress"));
  await post("query", "INSERT INTO many VALUES (1, 'later')");
  await shows("#resends-note", "3 differ among all duplicates.");
});

test("forgets the resends of the last table once it is dropped", async () => {
  const names = await page.locator("#table option").allTextContents();
  await run(`DROP TABLE ${names.map(quoted)}`);
  await shows("#resends-note", "There are no tables.");
  assert.equal(await page.textContent("#resends"), "");
  await withResends("again", 2);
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
