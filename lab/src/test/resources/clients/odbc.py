"""Lists and reads a table through psqlODBC, as Excel and Tableau do. Arguments: driver, port."""

import sys

import pyodbc

driver, port = sys.argv[1:]
db = pyodbc.connect(
    f"Driver={driver};Server=127.0.0.1;Port={port};Database=winnow;Uid=winnow", autocommit=True
)
ask = db.cursor()
print([row.table_name for row in ask.tables("trades", schema="public")])
print([(row.column_name, row.type_name, row.nullable) for row in ask.columns("trades", schema="public")])
print([row.column_name for row in ask.primaryKeys("trades", schema="public")])
print([(row.index_name, row.column_name) for row in ask.statistics("trades", schema="public")])
print(ask.foreignKeys("trades", schema="public").fetchall())
ask.executemany(
    "INSERT INTO trades VALUES ('X', ?, '2026-01-05 09:00Z', 'a', ?)", [("1", 1.25), ("1", 9)]
)
later = "{fn TIMESTAMPADD(SQL_TSI_DAY, 2, business_time)}"
print(*ask.execute(f"SELECT amount, {later}::date FROM trades WHERE trade_id = ?", "1").fetchone())
