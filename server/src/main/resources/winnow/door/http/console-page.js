// What the panels share. Everything from the server reaches the page as text, never as markup.

/** @typedef {string | number | boolean | null} Value */
/** @typedef {{name: string, type: string}} Column */
/** @typedef {{value: Value, style?: string}} Cell */

const STATUS_TIMEOUT_MS = 10000;
const SHOWN_CHARACTERS = 2000;
const UNWRAPPED_CHARACTERS = 60;

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} kind
 */
export function element(id, kind) {
  const found = document.getElementById(id);
  if (!(found instanceof kind)) throw new Error(`the page has no ${id}`);
  return found;
}

/** @param {string} id @param {string} text @param {string} [style] */
export function say(id, text, style = "") {
  const target = element(id, HTMLElement);
  target.textContent = text;
  target.className = style;
}

/** @param {unknown} failure */
export const messageOf = (failure) =>
  failure instanceof Error ? failure.message : String(failure);

/** @param {Value | undefined} value */
export const grouped = (value) => BigInt(value ?? 0).toLocaleString("en-US");

/** @param {Value | undefined} value @returns {Cell} */
export const count = (value) => ({ value: grouped(value), style: "number" });

/** @param {Value | undefined} value @returns {Cell} */
export const plain = (value) => ({ value: value ?? null });

/** @param {{message: string, hint?: string}} error */
export const errorText = (error) => [error.message, error.hint].join("\n").trim();

/**
 * A query's rows by column name.
 * @param {string} sql
 * @returns {Promise<Record<string, Value>[]>}
 */
export async function records(sql, signal = AbortSignal.timeout(STATUS_TIMEOUT_MS), settings = "") {
  const response = await fetch(`query${settings}`, { method: "POST", body: sql, signal });
  /** @type {{columns: Column[], rows: Value[][], error?: {message: string}}} */
  const { columns, rows, error } = await response.json();
  if (error) throw new Error(errorText(error));
  return rows.map((row) => Object.fromEntries(columns.map((c, i) => [c.name, row[i] ?? null])));
}

/** @param {string[]} headings @param {Cell[][]} rows */
export function makeTable(headings, rows) {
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
export function showTable(id, headings, rows) {
  element(id, HTMLElement).replaceChildren(...(rows.length > 0 ? [makeTable(headings, rows)] : []));
}

/** @param {() => Promise<void>} show @param {number} pauseMs */
export async function repeat(show, pauseMs) {
  for (;;) {
    if (!document.hidden) await show();
    await new Promise((resume) => setTimeout(resume, pauseMs));
  }
}
