"""A feed that fails over between nodes, and sends again whatever was not acknowledged.

Usage: feed.py URL TABLE < rows.csv, where URL lists several hosts and no field spans lines.
"""

import itertools
import sys
import time

import psycopg
from psycopg import sql

BATCH_LINES = 1000
PATIENCE_SECONDS = 60


def main(url: str, table: str) -> None:
    copy_rows = sql.SQL("COPY {} FROM STDIN (FORMAT csv)").format(sql.Identifier(table))
    connection = None
    for lines in itertools.batched(sys.stdin, BATCH_LINES):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            try:
                connection = connection or psycopg.connect(url, autocommit=True, connect_timeout=2)
                with connection.cursor().copy(copy_rows) as copy:
                    copy.write("".join(lines))
                break
            except psycopg.OperationalError:
                # The rows may or may not be stored. Either way a resend counts once.
                if time.monotonic() > deadline:
                    raise
                if connection:
                    connection.close()
                connection = None
                time.sleep(0.2)
        print(f"acknowledged {len(lines)}", flush=True)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2])
