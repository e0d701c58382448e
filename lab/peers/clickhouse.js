// Hosts ClickHouse for `winnow bench peers`. Each input line is "SESSION SQL". Each output line is
// "SESSION ok|error BASE64". Sessions run at the same time, one statement each.
import { createInterface } from "node:readline";
import { Session } from "chdb";

const [folder, configFile] = process.argv.slice(2);
/** @type {Map<string, Session>} */
const sessions = new Map();

/**
 * @param {string} id
 * @param {string} sql
 */
async function answer(id, sql) {
  try {
    const session =
      sessions.get(id) ?? new Session(folder, { connectionArgs: [`--config-file=${configFile}`] });
    sessions.set(id, session);
    const result = await session.queryAsync(sql, { format: "TSV" });
    console.log(id, "ok", Buffer.from(result.bytes()).toString("base64"));
  } catch (failure) {
    console.log(id, "error", Buffer.from(String(failure)).toString("base64"));
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const space = line.indexOf(" ");
  void answer(line.slice(0, space), line.slice(space + 1));
}
