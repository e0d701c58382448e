"""Prints an Iceberg table as pyiceberg reads it: each snapshot's rows, or those that pass filters."""

import os
import sys

from pyiceberg.table import StaticTable

url, *filters = sys.argv[1:]
table = StaticTable.from_metadata(
    url,
    {
        "s3.endpoint": os.environ["AWS_ENDPOINT_URL"],
        "s3.region": os.environ["AWS_REGION"],
        "s3.access-key-id": os.environ["AWS_ACCESS_KEY_ID"],
        "s3.secret-access-key": os.environ["AWS_SECRET_ACCESS_KEY"],
    },
)


def lines(scan):
    rows = scan.to_arrow().to_pylist()
    return sorted("|".join("" if v is None else str(v) for v in row.values()) for row in rows)


for condition in filters:
    scan = table.scan(row_filter=condition)
    print(len(list(scan.plan_files())), "files:", *lines(scan))
for snapshot in [] if filters else table.snapshots():
    scan = table.scan(snapshot_id=snapshot.snapshot_id)
    print(snapshot.summary["winnow.watermark"], *lines(scan), sep=";")
