"""A reconciliation job that pins one watermark, so that its reports agree and can be repeated.

Usage: reconcile.py URL [WATERMARK], where URL starts with postgresql+psycopg://
"""

import sys

import pandas as pd
import sqlalchemy as sa


def main(url: str, watermark: int | None) -> None:
    with sa.create_engine(url, isolation_level="AUTOCOMMIT").connect() as connection:
        if watermark is None:
            # So that the watermark covers every row that any feed has had acknowledged.
            connection.execute(sa.text("SET winnow.fresh = on"))
            watermark = connection.execute(sa.text("SELECT watermark()")).scalar_one()
        connection.execute(sa.text(f"SET winnow.as_of = {watermark:d}"))
        print("watermark", watermark)

        # Without coerce_float=False, pandas turns money into floating point.
        totals = "SELECT account, count(*), sum(amount) FROM trades GROUP BY 1 ORDER BY 1"
        print(pd.read_sql(totals, connection, coerce_float=False).to_csv(index=False), end="")

        changed = "SELECT venue, trade_id FROM excluded.trades WHERE _differs"
        print("resends with other values", len(pd.read_sql(changed, connection)))


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else None)
