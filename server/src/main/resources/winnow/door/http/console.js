// Everything from the server reaches the page as text nodes, never as markup.

/** @typedef {string | number | boolean | null} Value */
/** @typedef {{name: string, type: string}} Column */
/** @typedef {{tag?: string, count?: number, unfinished?: boolean, notices?: string[]}} Outcome */
/** @typedef {{columns: Column[], rows: Value[][]} & Outcome} Answer */
/** @typedef {{value: Value, style?: string}} Cell */

const REFRESH_MS = 2000;
const RESENDS_REFRESH_MS = 15000;
const STATUS_TIMEOUT_MS = 10000;
const CANCEL_AGAIN_MS = 500;
const RATE_SAMPLES = 4;
const RECENT_DUPLICATES = 100_000;
const SHOWN_RESENDS = 10;
const SHOWN_CHARACTERS = 2000;
const UNWRAPPED_CHARACTERS = 60;
const ONE_QUERY = /^\s*(select|with|values|table|show)\b[^;]*;?\s*$/i;
const NUMBER_TYPE = /^(smallint|integer|bigint|numeric|real|double)/;

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} kind
 */
function element(id, kind) {
  const found = document.getElementById(id);
  if (!(found instanceof kind)) throw new Error(`the page has no ${id}`);
  return found;
}

/** @param {string} id @param {string} text @param {string} [style] */
function say(id, text, style = "") {
  const target = element(id, HTMLElement);
  target.textContent = text;
  target.className = style;
}

/** @param {unknown} failure */
const messageOf = (failure) => (failure instanceof Error ? failure.message : String(failure));

/** @param {Value | undefined} value */
const grouped = (value) => BigInt(value ?? 0).toLocaleString("en-US");

/** @param {Value | undefined} value @returns {Cell} */
const count = (value) => ({ value: grouped(value), style: "number" });

/** @param {Value | undefined} value @returns {Cell} */
const plain = (value) => ({ value: value ?? null });

/** @param {{message: string, hint?: string}} error */
const errorText = (error) => [error.message, error.hint].join("\n").trim();

/**
 * Runs a block of statements. The node stops at the first error, and sends only the first rows.
 * @param {string} sql
 * @param {string} name by which its session can be found
 * @param {AbortSignal} signal
 * @returns {Promise<{answers: Answer[], error?: string}>}
 */
async function preview(sql, name, signal) {
  const headers = { accept: "application/vnd.winnow.preview+jsonl" };
  const response = await fetch(`query?application_name=${name}`, {
    method: "POST",
    body: sql,
    headers,
    signal,
  });
  /** @type {Answer[]} */
  const answers = [];
  /** @type {Answer} */
  let open = { columns: [], rows: [] };
  for (const text of (await response.text()).split("\n").filter(Boolean)) {
    const line = JSON.parse(text);
    if (Array.isArray(line)) open.rows.push(line);
    else if (line.error) return { answers, error: errorText(line.error) };
    else if (line.columns) open.columns = line.columns;
    else {
      answers.push({ ...open, ...line });
      open = { columns: [], rows: [] };
    }
  }
  return { answers };
}

/**
 * A query's rows by column name.
 * @param {string} sql
 * @returns {Promise<Record<string, Value>[]>}
 */
async function records(sql, signal = AbortSignal.timeout(STATUS_TIMEOUT_MS)) {
  const response = await fetch("query", { method: "POST", body: sql, signal });
  /** @type {Answer & {error?: {message: string}}} */
  const { columns, rows, error } = await response.json();
  if (error) throw new Error(errorText(error));
  return rows.map((row) => Object.fromEntries(columns.map((c, i) => [c.name, row[i] ?? null])));
}

/** @param {string[]} headings @param {Cell[][]} rows */
function makeTable(headings, rows) {
  const table = document.createElement("table");
  const head = table.createTHead().insertRow();
  headings.forEach((heading, i) => {
    const cell = head.appendChild(document.createElement("th"));
    cell.textContent = heading;
    cell.classList.toggle("number", rows[0]?.[i]?.style === "number");
  });
  const body = table.createTBody();
  for (const row of rows) {
    const line = body.insertRow();
    for (const { value, style = "" } of row) {
      const cell = line.insertCell();
      const text = String(value ?? "NULL");
      const more = text.length - SHOWN_CHARACTERS;
      cell.textContent =
        more > 0 ? `${text.slice(0, SHOWN_CHARACTERS)}… (${grouped(more)} more characters)` : text;
      cell.className = style;
      cell.classList.toggle("null", value === null);
      cell.classList.toggle("long", text.length > UNWRAPPED_CHARACTERS);
    }
  }
  return table;
}

/** @param {string} id @param {string[]} headings @param {Cell[][]} rows */
function showTable(id, headings, rows) {
  element(id, HTMLElement).replaceChildren(...(rows.length > 0 ? [makeTable(headings, rows)] : []));
}

/** @type {{at: number, rows: number, duplicates: number}[]} */
const samples = [];

/** @param {Record<string, Value>} coverage @param {number} down */
function showCoverage(coverage, down) {
  const missing = Number(coverage.missing_copies);
  say("watermark", grouped(coverage.watermark));
  say("age", `${grouped(coverage.age_ms)} ms`, Number(coverage.age_ms) > 5000 ? "bad" : "");
  say("missing", grouped(missing), missing > 0 ? "bad" : "");
  const last = {
    at: performance.now(),
    rows: Number(coverage.watermark),
    duplicates: Number(coverage.excluded),
  };
  const first = samples[0];
  if (first) {
    const seconds = (last.at - first.at) / 1000;
    say("rate", grouped(Math.round((last.rows - first.rows) / seconds)));
    say("duplicate-rate", grouped(Math.round((last.duplicates - first.duplicates) / seconds)));
  }
  if (samples.push(last) > RATE_SAMPLES) samples.shift();
  const troubles = [
    coverage.alarms && `Alarm: ${coverage.alarms}`,
    coverage.held_back_by && `Coverage is held back: ${coverage.held_back_by}`,
    down > 0 && `Nodes down: ${down}`,
  ].filter(Boolean);
  if (troubles.length > 0) say("state", troubles.join(". "), "bad");
  else say("state", "All nodes are up, and nothing holds coverage back", "good");
}

/** @param {Record<string, Value>[]} nodes */
function showNodes(nodes) {
  const rows = nodes.map((node) => {
    const fault = !node.up ? "down" : !node.writable ? "not writable" : "";
    return [
      plain(`${node.local_name || node.id}${node.self ? " (this)" : ""}`),
      plain(node.sql),
      plain(node.zone),
      {
        value: fault || (node.phase === "active" ? "up" : "draining"),
        style: fault ? "bad" : "good",
      },
      plain(node.leader ? "leader" : node.voter ? "voter" : "follower"),
      count(node.rows_held),
      ...(node.local_name ? [count(node.id)] : []),
    ];
  });
  const headings = ["Node", "Address", "Zone", "State", "Ledger", "Rows held"];
  showTable("nodes", nodes[0]?.local_name ? [...headings, "Id"] : headings, rows);
}

/** @param {Record<string, Value>[]} tables */
function showTables(tables) {
  const rows = tables.map((table) => {
    const share = (100 * Number(table.excluded)) / Math.max(1, Number(table.raw_rows));
    const percent = { value: `${share.toFixed(2)}%`, style: "number" };
    return [plain(table.name), count(table.winners), count(table.excluded), percent];
  });
  showTable("tables", ["Table", "Winners", "Duplicates", "Share"], rows);
  const choice = element("table", HTMLSelectElement);
  const names = tables.map((table) => String(table.name));
  if (names.join("\n") !== [...choice.options].map((option) => option.value).join("\n")) {
    const most = tables.toSorted((a, b) => Number(b.excluded) - Number(a.excluded))[0]?.name;
    const chosen = names.includes(choice.value) ? choice.value : most;
    choice.replaceChildren(...names.map((name) => new Option(name, name, false, name === chosen)));
    void showNewestResends();
  }
}

async function showStatus() {
  try {
    const [[coverage = {}], nodes, tables] = await Promise.all([
      records("SELECT * FROM sys.coverage"),
      records("SELECT * FROM sys.nodes ORDER BY id"),
      records("SELECT * FROM sys.tables ORDER BY name"),
    ]);
    showCoverage(coverage, nodes.filter((node) => !node.up).length);
    showNodes(nodes);
    showTables(tables);
  } catch (failure) {
    say(
      "state",
      `This node does not answer, so these figures are old: ${messageOf(failure)}`,
      "bad",
    );
  }
}

/**
 * The duplicates that the page looks through, and where each page that was opened begins.
 * @type {{table: string, since: bigint, differing: number, pages: bigint[], last?: bigint} | null}
 */
let resends = null;

/** Counts the requests, so that only the latest is shown. */
let resendsAsked = 0;

/**
 * One page of differing resends, each after its winner.
 * @param {string} table
 * @param {Record<string, Value>[]} losers
 * @returns {Promise<{headings: string[], rows: Cell[][]}>}
 */
async function pairWithWinners(table, losers) {
  const columns = Object.keys(losers[0] ?? {}).filter(
    (c) => !/^_(seq|winner_seq|differs)$/.test(c),
  );
  const pairs = await Promise.all(
    losers.map(async (loser) => {
      const [winner = {}] = await records(
        `SELECT * FROM raw.${table} WHERE _seq = ${loser._winner_seq}`,
      );
      /** @param {Record<string, Value>} row */
      const cells = (row) =>
        columns.map((c) => ({
          value: row[c] ?? null,
          style: winner[c] === loser[c] ? "" : "differs",
        }));
      return [
        [{ value: "winner", style: "good" }, count(loser._winner_seq), ...cells(winner)],
        [{ value: "resend", style: "bad" }, count(loser._seq), ...cells(loser)],
      ];
    }),
  );
  return { headings: ["", "Sequence", ...columns], rows: pairs.flat() };
}

/** @param {boolean} all whether to look at all duplicates, however long that takes */
async function countResends(all) {
  const table = `"${element("table", HTMLSelectElement).value.replaceAll('"', '""')}"`;
  const latest = `SELECT _seq FROM excluded.${table} ORDER BY _seq DESC LIMIT ${RECENT_DUPLICATES}`;
  const [{ n, seq, mark } = {}] = await records(
    `SELECT count(*) AS n, min(_seq) AS seq, watermark() AS mark FROM (${latest}) AS latest`,
  );
  const since = all || Number(n) < RECENT_DUPLICATES ? 0n : BigInt(seq ?? 0);
  const [differing] = await records(
    `SELECT count(*) AS n FROM excluded.${table}` +
      ` WHERE _seq >= ${since} AND _seq < ${mark} AND _differs`,
    all ? new AbortController().signal : undefined,
  );
  return { table, since, differing: Number(differing?.n), pages: [BigInt(mark ?? 0)] };
}

/** @param {() => Promise<typeof resends>} choose */
async function showResends(choose) {
  const asked = ++resendsAsked;
  try {
    const view = await choose();
    if (!view) return;
    const { table, since, differing, pages } = view;
    const losers = await records(
      `SELECT _seq, _winner_seq, * FROM excluded.${table} WHERE _seq >= ${since}` +
        ` AND _seq < ${pages.at(-1)} AND _differs ORDER BY 1 DESC LIMIT ${SHOWN_RESENDS}`,
      since === 0n ? new AbortController().signal : undefined,
    );
    const { headings, rows } = await pairWithWinners(table, losers);
    if (asked !== resendsAsked) return;
    resends = { ...view, last: BigInt(losers.at(-1)?._seq ?? 0) };
    showTable("resends", headings, rows);
    const skipped = (pages.length - 1) * SHOWN_RESENDS;
    const among = since > 0n ? `the last ${grouped(RECENT_DUPLICATES)}` : "all";
    const shown = ` Showing ${grouped(skipped + 1)} to ${grouped(skipped + losers.length)}.`;
    const verb = differing === 1 ? "differs" : "differ";
    say("resends-note", `${grouped(differing)} ${verb} among ${among} duplicates.`);
    if (losers.length > 0) element("resends-note", HTMLElement).append(shown);
    element("newer", HTMLButtonElement).disabled = skipped === 0;
    element("older", HTMLButtonElement).disabled = skipped + losers.length >= differing;
    element("all", HTMLButtonElement).hidden = since === 0n;
  } catch (failure) {
    if (asked !== resendsAsked) return;
    showTable("resends", [], []);
    say("resends-note", messageOf(failure), "bad");
  }
}

/** Whether the user has turned a page or asked for all, which a refresh must not undo. */
let browsing = false;

async function showNewestResends(all = false) {
  browsing = all;
  if (element("table", HTMLSelectElement).value !== "") await showResends(() => countResends(all));
}

/** @param {(pages: bigint[], last: bigint) => bigint[]} turn */
function turnPage(turn) {
  browsing = true;
  const view = resends && { ...resends, pages: turn(resends.pages, resends.last ?? 0n) };
  void showResends(async () => view);
}

/** @param {Answer} answer */
function summarize({ tag, count = 0, unfinished, rows, notices = [] }) {
  const all = `${unfinished ? "At least " : ""}${grouped(count)} ${count === 1 ? "row" : "rows"}`;
  const cut = rows.length < count ? `; the first ${grouped(rows.length)} are shown` : "";
  return [tag ?? all + cut, ...notices].join("\n");
}

/** @param {Answer} answer */
function answerTable({ columns, rows }) {
  const styles = columns.map((column) => (NUMBER_TYPE.test(column.type) ? "number" : ""));
  return makeTable(
    columns.map((column) => column.name),
    rows.map((row) => row.map((value, i) => ({ value, style: styles[i] }))),
  );
}

/** @type {{name: string, hangUp: AbortController, stopping: boolean} | null} */
let running = null;

/**
 * Cancels and goes on waiting, since only the answer tells what took effect. A second press, or a
 * node that does not take the cancel, hangs up.
 * @param {NonNullable<typeof running>} run
 */
async function cancel(run) {
  if (run.stopping) return run.hangUp.abort();
  run.stopping = true;
  say("answer-note", "Stopping", "note");
  const own = `pg_stat_activity WHERE application_name = '${run.name}'`;
  try {
    while (running === run) {
      await records(`SELECT pg_cancel_backend(pid) FROM ${own}`);
      await new Promise((resume) => setTimeout(resume, CANCEL_AGAIN_MS));
    }
  } catch {
    run.hangUp.abort();
  }
}

/** Runs the statements in the box, or stops those that are running. */
async function runOrStop() {
  if (running) return cancel(running);
  const name = `console-${crypto.randomUUID()}`;
  const hangUp = new AbortController();
  running = { name, hangUp, stopping: false };
  say("run", "Stop");
  say("answer-note", "Running", "note");
  showTable("answer", [], []);
  const sql = element("sql", HTMLTextAreaElement).value;
  const started = performance.now();
  try {
    const { answers, error } = await preview(sql, name, hangUp.signal);
    const tables = answers.filter((answer) => answer.rows.length > 0).map(answerTable);
    element("answer", HTMLElement).replaceChildren(...tables);
    const end = error ?? `${grouped(Math.round(performance.now() - started))} ms`;
    say("answer-note", [...answers.map(summarize), end].join("\n"), error ? "note bad" : "note");
  } catch (failure) {
    const what = hangUp.signal.aborted ? "Stopped waiting" : `No answer (${messageOf(failure)})`;
    const unknown =
      " What was sent may have taken effect, wholly or in part: check before repeating it.";
    say("answer-note", `${what}.${ONE_QUERY.test(sql) ? "" : unknown}`, "note bad");
  } finally {
    running = null;
    say("run", "Run");
  }
  await showStatus();
  if (!ONE_QUERY.test(sql)) await showNewestResends();
}

/** @param {() => Promise<void>} show @param {number} pauseMs */
async function repeat(show, pauseMs) {
  for (;;) {
    if (!document.hidden) await show();
    await new Promise((resume) => setTimeout(resume, pauseMs));
  }
}

element("ask", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  void runOrStop();
});
element("sql", HTMLTextAreaElement).addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) void runOrStop();
});
element("table", HTMLSelectElement).addEventListener("change", () => void showNewestResends());
element("all", HTMLElement).addEventListener("click", () => void showNewestResends(true));
element("older", HTMLElement).addEventListener("click", () => {
  turnPage((pages, last) => [...pages, last]);
});
element("newer", HTMLElement).addEventListener("click", () => {
  turnPage((pages) => pages.slice(0, -1));
});
void repeat(showStatus, REFRESH_MS);
void repeat(async () => (browsing ? undefined : showNewestResends()), RESENDS_REFRESH_MS);
