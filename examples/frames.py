"""Appends a data frame to the table trades, and reads the table back with its key and types.

Usage: frames.py URL, where URL starts with postgresql+psycopg://
"""

import sys
from decimal import Decimal

import pandas as pd
import sqlalchemy as sa


def main(url: str) -> None:
    engine = sa.create_engine(url)
    frame = pd.DataFrame(
        {
            "venue": ["X", "X", "X"],
            "trade_id": ["1", "2", "1"],
            "business_time": pd.to_datetime(["2026-01-05 09:00"] * 3, utc=True),
            "amount": [Decimal("10.10"), Decimal("0.20"), Decimal("99.99")],
        }
    )
    frame.to_sql("trades", engine, if_exists="append", index=False, dtype={"amount": sa.Numeric})
    print(sa.inspect(engine).get_pk_constraint("trades")["constrained_columns"])
    trades = pd.read_sql_table("trades", engine)
    # read_sql_table turns money into floating point; a query can keep it exact.
    amounts = pd.read_sql_query("SELECT amount FROM trades", engine, coerce_float=False)
    print(len(trades), amounts["amount"].sum(), trades["business_time"].max())


if __name__ == "__main__":
    main(sys.argv[1])
