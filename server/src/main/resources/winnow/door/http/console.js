// Everything from the server reaches the page as text nodes, never as markup.

/** @typedef {string | number | boolean | null} Value */
/** @typedef {{name: string, type: string}} Column */
/** @typedef {{columns?: Column[], rows?: Value[][], tag?: string, notices: string[]}} Answer */
/** @typedef {{value: Value, style?: string}} Cell */

const REFRESH_MS = 2000;
const RESENDS_REFRESH_MS = 15000;
const STATUS_TIMEOUT_MS = 10000;
const RATE_SAMPLES = 4;
const RECENT_DUPLICATES = 5000;
const SHOWN_RESENDS = 10;
const SHOWN_ROWS = 1000;
const MAX_ANSWER_CHARACTERS = 20_000_000;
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

/**
 * @param {string} sql
 * @param {AbortSignal} signal
 * @returns {Promise<Answer>}
 */
async function ask(sql, signal) {
  const response = await fetch("query", { method: "POST", body: sql, signal });
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  for (let part = await reader?.read(); part && !part.done; part = await reader?.read()) {
    text += part.value;
    if (text.length > MAX_ANSWER_CHARACTERS) {
      await reader?.cancel();
      throw new Error("The answer is too long to show here. Add a LIMIT.");
    }
  }
  const answer = JSON.parse(text);
  if (!response.ok) throw new Error([answer.error.message, answer.error.hint].join("\n").trim());
  return answer;
}

/**
 * A query's rows by column name.
 * @param {string} sql
 * @returns {Promise<Record<string, Value>[]>}
 */
async function records(sql) {
  const { columns = [], rows = [] } = await ask(sql, AbortSignal.timeout(STATUS_TIMEOUT_MS));
  return rows.map((row) => Object.fromEntries(columns.map((c, i) => [c.name, row[i] ?? null])));
}

/** @param {string} id @param {string[]} headings @param {Cell[][]} rows */
function showTable(id, headings, rows) {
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
      cell.textContent = cell.title = String(value ?? "NULL");
      cell.className = value === null ? `${style} null` : style;
    }
  }
  element(id, HTMLElement).replaceChildren(...(rows.length > 0 ? [table] : []));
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
      plain(`${node.id}${node.self ? " (this)" : ""}`),
      plain(node.sql),
      plain(node.zone),
      {
        value: fault || (node.phase === "active" ? "up" : "draining"),
        style: fault ? "bad" : "good",
      },
      plain(node.leader ? "leader" : node.voter ? "voter" : "follower"),
      count(node.rows_held),
    ];
  });
  showTable("nodes", ["Node", "Address", "Zone", "State", "Ledger", "Rows held"], rows);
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
    void showResends();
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
 * The latest differing resends of a table, each after its winner.
 * @param {string} name
 * @returns {Promise<{headings: string[], rows: Cell[][]}>}
 */
async function findResends(name) {
  const table = `"${name.replaceAll('"', '""')}"`;
  const latest = `SELECT _seq FROM excluded.${table} ORDER BY _seq DESC LIMIT ${RECENT_DUPLICATES}`;
  const [since] = await records(`SELECT min(_seq) AS seq FROM (${latest}) AS latest`);
  const losers = await records(
    `SELECT _seq, _winner_seq, * FROM excluded.${table} WHERE _seq >= ${since?.seq ?? 0}` +
      ` AND _differs ORDER BY 1 DESC LIMIT ${SHOWN_RESENDS}`,
  );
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

async function showResends() {
  const choice = element("table", HTMLSelectElement);
  const name = choice.value;
  if (name === "") return;
  try {
    const { headings, rows } = await findResends(name);
    if (choice.value !== name) return;
    showTable("resends", headings, rows);
    const found = rows.length === 0 ? "None" : "The newest";
    say(
      "resends-note",
      `${found} among the last ${grouped(RECENT_DUPLICATES)} duplicates.`,
      "note",
    );
  } catch (failure) {
    showTable("resends", [], []);
    say("resends-note", messageOf(failure), "note bad");
  }
}

/** @type {AbortController | null} */
let running = null;

/** Runs the query in the box, or stops the one that is running. */
async function runOrStop() {
  if (running) {
    running.abort(new Error("Stopped."));
    return;
  }
  running = new AbortController();
  say("run", "Stop");
  showTable("answer", [], []);
  const started = performance.now();
  try {
    const sql = element("sql", HTMLTextAreaElement).value;
    const { columns = [], rows = [], tag, notices } = await ask(sql, running.signal);
    const styles = columns.map((column) => (NUMBER_TYPE.test(column.type) ? "number" : ""));
    showTable(
      "answer",
      columns.map((column) => column.name),
      rows.slice(0, SHOWN_ROWS).map((row) => row.map((value, i) => ({ value, style: styles[i] }))),
    );
    const outcome = tag ?? `${grouped(rows.length)} ${rows.length === 1 ? "row" : "rows"}`;
    const cut = rows.length > SHOWN_ROWS ? `; the first ${grouped(SHOWN_ROWS)} are shown` : "";
    const summary = `${outcome} in ${Math.round(performance.now() - started)} ms${cut}`;
    say("answer-note", [summary, ...notices].join("\n"), "note");
  } catch (failure) {
    say("answer-note", messageOf(failure), "note bad");
  } finally {
    running = null;
    say("run", "Run");
  }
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
element("table", HTMLSelectElement).addEventListener("change", () => void showResends());
void repeat(showStatus, REFRESH_MS);
void repeat(showResends, RESENDS_REFRESH_MS);
