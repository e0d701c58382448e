#!/usr/bin/env bash
# Writes a small cluster's folders to lab/src/test/released/VERSION.tar.gz, which ReleasedDataTest
# opens in every later version. Run it once for each release that changes a stored format.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
version=${1:?usage: scripts/keep-data.sh VERSION}
dir=$(mktemp -d)
trap './winnow cluster down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT
./winnow cluster up --nodes 3 --dir "$dir" --port 29100 --memory 512m \
  --set extent.rows=1000 --set index.checkpointMillis=200 --set ledger.snapshot_entries=10

# Rows FIRST to LAST, sent as the COPYth copy of their keys.
send() {
  echo "INSERT INTO kept SELECT 'v' || n % 3, n, $3, n * 1.25, n * 1000000000000.5,
    timestamptz '2020-01-01 00:00+00' + n * interval '1 hour', nullif(md5((n % 50)::text), md5('0'))
    FROM generate_series($1, $2) n;"
}
{
  echo "CREATE TABLE kept (venue text, id bigint, copy int, amount numeric(18,2), wide numeric(38,1),
    at timestamptz, note text, PRIMARY KEY (venue, id));"
  echo "CREATE TABLE dropped (id int PRIMARY KEY); INSERT INTO dropped VALUES (1); DROP TABLE dropped;"
  echo "CREATE ROLE auditor LOGIN PASSWORD 'kept'; GRANT reader TO auditor;"
  send 1 1200 1
  send 1101 1200 2
  send 1201 2400 1
  echo "ALTER TABLE kept ADD COLUMN added boolean;"
  send 2401 2500 1
  send 1 100 2
} | psql -q -v ON_ERROR_STOP=1 postgresql://winnow@127.0.0.1:29100/winnow
sleep 6
./winnow cluster down --dir "$dir"
mkdir -p lab/src/test/released
tar -C "$dir" --exclude=drafts --owner=0 --group=0 -Sczf "lab/src/test/released/$version.tar.gz" \
  cluster.properties node-0 node-1 node-2
