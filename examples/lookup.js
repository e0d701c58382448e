// Inserts a trade twice, and looks trades up by key. Usage: node lookup.js URL
import pg from "pg";

const pool = new pg.Pool({ connectionString: process.argv[2] });
const insert = "INSERT INTO trades VALUES ($1, $2, $3, $4, $5)";
const time = new Date("2026-01-05T09:00:00Z");
await pool.query(insert, ["X", "1", time, "alice", "10.10"]);
await pool.query(insert, ["X", "1", time, "alice", "99.99"]);

const { rows } = await pool.query(
  "SELECT trade_id, business_time, amount FROM trades WHERE venue = $1 AND trade_id = ANY($2)",
  ["X", ["1", "2"]],
);
console.log(JSON.stringify(rows));
await pool.end();
