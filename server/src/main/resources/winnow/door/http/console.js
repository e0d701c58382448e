// The cluster's figures, nodes and tables. It also starts the other panels.

import {
  count,
  grouped,
  messageOf,
  plain,
  records,
  repeat,
  say,
  showTable,
} from "./console-page.js";
import { startQueryBox } from "./console-query.js";
import { offerTables, refreshResends, startResends } from "./console-resends.js";

/** @typedef {import("./console-page.js").Value} Value */

const REFRESH_MS = 2000;
const RATE_SAMPLES = 4;
const UNITS = ["B", "kB", "MB", "GB", "TB", "PB", "EB"];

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
        value: fault || (node.phase === "active" ? "up" : String(node.phase)),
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

/** @param {Value | undefined} bytes */
function size(bytes) {
  const power = Math.floor(Math.log10(Math.max(1, Number(bytes))) / 3);
  const shown = `${(Number(bytes) / 1000 ** power).toFixed(power > 0 ? 1 : 0)} ${UNITS[power]}`;
  return { value: bytes === undefined ? "" : shown, style: "number" };
}

/** @param {Record<string, Value>[]} tables @param {Record<string, Value>[]} sizes */
function showTables(tables, sizes) {
  const sizeOf = new Map(sizes.map((one) => [one.name, one]));
  const anyLimited = tables.some((table) => Number(table.floor) > 0 || table.closed_column);
  const rows = tables.map((table) => {
    const share = (100 * Number(table.excluded)) / Math.max(1, Number(table.raw_rows));
    const percent = { value: `${share.toFixed(2)}%`, style: "number" };
    const closed = table.closed_column && `${table.closed_column} before ${table.closed_before}`;
    return [
      plain(table.name),
      count(table.winners),
      count(table.excluded),
      percent,
      size(sizeOf.get(table.name)?.row_bytes),
      size(sizeOf.get(table.name)?.key_bytes),
      ...(anyLimited ? [count(table.floor), plain(closed)] : []),
    ];
  });
  const headings = ["Table", "Winners", "Duplicates", "Share", "Rows on disk", "Keys on disk"];
  showTable("tables", anyLimited ? [...headings, "Floor", "Closed"] : headings, rows);
}

async function showStatus() {
  try {
    const [[coverage = {}], nodes] = await Promise.all([
      records("SELECT * FROM sys.coverage"),
      records("SELECT * FROM sys.nodes ORDER BY id"),
    ]);
    showCoverage(coverage, nodes.filter((node) => !node.up).length);
    showNodes(nodes);
  } catch (failure) {
    say(
      "state",
      `This node does not answer, so these figures are old: ${messageOf(failure)}`,
      "bad",
    );
  }
}

/** Names need a majority. The line of state says why there are none. */
async function listTables() {
  const [tables, sizes] = await Promise.all([
    records("SELECT * FROM sys.tables ORDER BY name"),
    records("SELECT * FROM sys.table_sizes"),
  ]).catch(() => [[], []]);
  showTables(tables ?? [], sizes ?? []);
}

startResends();
startQueryBox(async (mayHaveWritten) => {
  await Promise.all([showStatus(), listTables()]);
  if (!mayHaveWritten) return;
  await offerTables();
  await refreshResends();
});
void repeat(showStatus, REFRESH_MS);
void repeat(listTables, REFRESH_MS);
