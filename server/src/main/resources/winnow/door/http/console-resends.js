// The panel of resends that differ from their winners.

import {
  count,
  element,
  grouped,
  messageOf,
  records,
  repeat,
  say,
  showTable,
} from "./console-page.js";

/** @typedef {import("./console-page.js").Value} Value */
/** @typedef {import("./console-page.js").Cell} Cell */

/**
 * A page of one table's differing resends, newest first.
 * @typedef {object} View
 * @property {string} table its name, quoted for SQL
 * @property {boolean} all whether the user asked to look at all duplicates
 * @property {bigint} since the first sequence number that was looked at
 * @property {bigint} until the watermark of the last count
 * @property {number} duplicates how many lie between those
 * @property {number} differing how many of them differ
 * @property {number} newer how many of those are newer than the page
 * @property {number} uncompared how many duplicates have a winner that has expired
 * @property {Value} floor the table's, from before the first count
 * @property {bigint} before the sequence number below which the page begins
 */

const REFRESH_MS = 15000;
const TABLES_REFRESH_MS = 2000;
const RECENT_DUPLICATES = 100_000;
const PAGE_RESENDS = 10;

const choice = element("table", HTMLSelectElement);
const newerButton = element("newer", HTMLButtonElement);
const olderButton = element("older", HTMLButtonElement);
const allButton = element("all", HTMLButtonElement);
const progress = element("resends-progress", HTMLElement);

/** @type {View | null} */
let shown = null;

/** @type {AbortController | null} */
let loading = null;

/**
 * The id and name of the chosen table. A name alone may pass to another table.
 * @type {string | null}
 */
let chosen = null;

/**
 * The panel pages through rows from before a swap, which the check of positions would refuse. It
 * starts again by itself when the table or its floor changes, and after any error.
 * @param {string} sql
 * @param {AbortSignal} signal
 */
const amongLosers = (sql, signal) => records(sql, signal, "?winnow.check_positions=off");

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

/**
 * Adds the duplicates that came after the last count. Any page but the first keeps its rows.
 * @param {View} view
 * @param {AbortSignal} signal
 * @returns {Promise<View>}
 */
async function countFurther(view, signal) {
  const [added = {}] = await amongLosers(
    "SELECT count(*) AS duplicates, count(*) FILTER (WHERE _differs) AS differing," +
      " count(*) - count(_differs) AS uncompared," +
      ` watermark() AS mark FROM excluded.${view.table} WHERE _seq >= ${view.until}`,
    signal,
  );
  const until = BigInt(added.mark ?? 0);
  return {
    ...view,
    until,
    duplicates: view.duplicates + Number(added.duplicates),
    differing: view.differing + Number(added.differing),
    uncompared: view.uncompared + Number(added.uncompared),
    ...(view.newer === 0 ? { before: until } : { newer: view.newer + Number(added.differing) }),
  };
}

/** @param {AbortSignal} signal */
async function chosenFloor(signal) {
  const name = `'${choice.value.replaceAll("'", "''")}'`;
  const [{ floor = null } = {}] = await records(
    `SELECT floor, watermark() FROM sys.tables WHERE name = ${name}`,
    signal,
  );
  return floor;
}

/**
 * Takes a step from a page, or counts anew if some of the counted rows may have expired.
 * @param {View} view
 * @param {typeof countFurther} step
 * @param {AbortSignal} signal
 */
const unlessExpired = async (view, step, signal) =>
  (await chosenFloor(signal)) === view.floor ? step(view, signal) : firstPage(view.all, signal);

/** @param {boolean} all @param {AbortSignal} signal */
async function firstPage(all, signal) {
  const floor = await chosenFloor(signal);
  const table = `"${choice.value.replaceAll('"', '""')}"`;
  const latest = `SELECT _seq FROM excluded.${table} ORDER BY _seq DESC LIMIT ${RECENT_DUPLICATES}`;
  const [{ n, seq } = {}] = await amongLosers(
    `SELECT count(*) AS n, min(_seq) AS seq FROM (${latest}) AS latest`,
    signal,
  );
  const since = all || Number(n) < RECENT_DUPLICATES ? 0n : BigInt(seq ?? 0);
  const uncounted = { until: since, before: since, duplicates: 0, differing: 0, newer: 0 };
  return countFurther({ table, all, since, floor, uncompared: 0, ...uncounted }, signal);
}

/** @param {View} view @param {AbortSignal} signal @returns {Promise<View>} */
async function olderPage(view, signal) {
  const [last] = await amongLosers(
    `SELECT _seq ${between(view, view.since, view.before)} DESC OFFSET ${PAGE_RESENDS - 1} LIMIT 1`,
    signal,
  );
  return { ...view, newer: view.newer + PAGE_RESENDS, before: BigInt(last?._seq ?? 0) };
}

/** @param {View} view @param {AbortSignal} signal @returns {Promise<View>} */
async function newerPage(view, signal) {
  if (view.newer <= PAGE_RESENDS) return { ...view, newer: 0, before: view.until };
  const [next] = await amongLosers(
    `SELECT _seq ${between(view, view.before, view.until)} OFFSET ${PAGE_RESENDS} LIMIT 1`,
    signal,
  );
  return { ...view, newer: view.newer - PAGE_RESENDS, before: BigInt(next?._seq ?? 0) };
}

/** @param {View} view @param {bigint} from @param {bigint} to */
const between = (view, from, to) =>
  `FROM excluded.${view.table} WHERE _seq >= ${from} AND _seq < ${to} AND _differs ORDER BY 1`;

/** @param {View} view */
function describe({ since, duplicates, differing, uncompared, newer }) {
  const among = since > 0n ? `the last ${grouped(duplicates)}` : "all";
  const verb = differing === 1 ? "differs" : "differ";
  const last = Math.min(differing, newer + PAGE_RESENDS);
  const range = differing > 0 ? ` Showing ${grouped(newer + 1)} to ${grouped(last)}.` : "";
  if (uncompared > 0) {
    const others = uncompared < duplicates ? ` Of the others, ${grouped(differing)} ${verb}.` : "";
    const reason = "cannot be compared, since their winners have expired";
    return `${grouped(uncompared)} of ${among} duplicates ${reason}.${others}${range}`;
  }
  return `${grouped(differing)} ${verb} among ${among} duplicates.${range}`;
}

function showButtons(busy = false) {
  progress.hidden = !busy;
  newerButton.disabled = busy || !shown || shown.newer === 0;
  olderButton.disabled = busy || !shown || shown.newer + PAGE_RESENDS >= shown.differing;
  allButton.disabled = busy;
  allButton.hidden = !shown || shown.since === 0n;
}

/** @param {string} note @param {string} [style] */
function clear(note, style) {
  loading?.abort();
  shown = null;
  showTable("resends", [], []);
  say("resends-note", note, style);
  showButtons();
}

/**
 * Shows a page, in place of any that is still being loaded.
 * @param {(signal: AbortSignal) => Promise<View>} find
 * @param {string} [busyNote] what to say meanwhile, if the user asked for the page
 */
async function load(find, busyNote) {
  loading?.abort();
  loading = new AbortController();
  const { signal } = loading;
  if (busyNote) {
    say("resends-note", busyNote);
    showButtons(true);
  }
  try {
    const view = await find(signal);
    if (!hasShownRows(view)) {
      const losers = await amongLosers(
        `SELECT _seq, _winner_seq, * ${between(view, view.since, view.before)} DESC LIMIT ${PAGE_RESENDS}`,
        signal,
      );
      const { headings, rows } = await pairWithWinners(view.table, losers);
      signal.throwIfAborted();
      showTable("resends", headings, rows);
    }
    signal.throwIfAborted();
    shown = view;
    say("resends-note", describe(view));
    showButtons();
  } catch (failure) {
    if (!signal.aborted) clear(messageOf(failure), "bad");
  } finally {
    if (loading?.signal === signal) loading = null;
  }
}

/**
 * Whether its rows are on the page already. Among all duplicates, finding them may take long.
 * @param {View} view
 */
const hasShownRows = (view) =>
  view.all &&
  shown?.all &&
  view.floor === shown.floor &&
  view.differing - view.newer === shown.differing - shown.newer;

/** Counts anew. It leaves the user's page, and what the user is waiting for, alone. */
export async function refreshResends() {
  if (loading || choice.value === "") return;
  const kept = shown?.all || shown?.newer ? shown : null;
  await load((signal) =>
    kept ? unlessExpired(kept, countFurther, signal) : firstPage(false, signal),
  );
}

function followChoice() {
  const now = choice.selectedOptions[0]?.dataset.table ?? "";
  if (now === chosen) return;
  chosen = now;
  clear(now ? "" : "There are no tables.");
  if (now) void load((signal) => firstPage(false, signal), "Counting…");
}

/** If the node does not answer, the choice stays as it is: the page's first line tells of that. */
export async function offerTables() {
  const tables = await records(
    "SELECT t.name, t.excluded, c.table_id FROM sys.tables t" +
      " JOIN sys.columns c ON c.table_name = t.name AND c.position = 1 ORDER BY 1",
  ).catch(() => null);
  if (!tables) return;
  const keys = tables.map((table) => `${table.table_id} ${table.name}`);
  if (keys.join("\n") !== [...choice.options].map((option) => option.dataset.table).join("\n")) {
    const names = tables.map((table) => String(table.name));
    const most = tables.toSorted((a, b) => Number(b.excluded) - Number(a.excluded))[0]?.name;
    const wanted = names.includes(choice.value) ? choice.value : most;
    const options = names.map((name, i) => {
      const option = new Option(name, name, false, name === wanted);
      option.dataset.table = keys[i];
      return option;
    });
    choice.replaceChildren(...options);
  }
  followChoice();
}

/** @param {typeof olderPage} turn */
function turnPage(turn) {
  const from = shown;
  if (from) void load((signal) => unlessExpired(from, turn, signal), "Turning the page…");
}

export function startResends() {
  choice.addEventListener("change", followChoice);
  olderButton.addEventListener("click", () => turnPage(olderPage));
  newerButton.addEventListener("click", () => turnPage(newerPage));
  allButton.addEventListener("click", () => {
    void load((signal) => firstPage(true, signal), "Looking at all duplicates…");
  });
  void repeat(offerTables, TABLES_REFRESH_MS);
  void repeat(refreshResends, REFRESH_MS);
}
