"""Counts the resends since its last run whose values differ from their winners', for Prometheus.

Usage: differing.py URL POSITION_FILE TABLE...

Run it every few minutes, and hand its output to node_exporter's textfile collector. The first run
counts all resends so far. One whose winner has expired cannot be compared, and counts too.
"""

import sys
from pathlib import Path

import psycopg
from psycopg import sql

COUNT = sql.SQL("SELECT count(*) FROM excluded.{} WHERE _seq >= {} AND _differs IS NOT FALSE")
LABEL_ESCAPES = str.maketrans({"\\": r"\\", '"': r"\"", "\n": r"\n"})


def main(url: str, position: Path, tables: list[str]) -> None:
    since = int(position.read_text()) if position.exists() else 0
    # One transaction, so that all counts end at the watermark that the next run starts from.
    with psycopg.connect(url) as connection:
        [(watermark,)] = connection.execute("SELECT watermark()")
        for table in tables:
            [(count,)] = connection.execute(COUNT.format(sql.Identifier(table), since))
            label = table.translate(LABEL_ESCAPES)
            print(f'winnow_resends_differing{{table="{label}"}} {count}', flush=True)
    draft = position.with_name(position.name + ".new")
    draft.write_text(f"{watermark}\n")
    draft.replace(position)


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    main(sys.argv[1], Path(sys.argv[2]), sys.argv[3:])
