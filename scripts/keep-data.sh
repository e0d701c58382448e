#!/usr/bin/env bash
# Writes a small cluster's folders to lab/src/test/released/VERSION.tar.gz, and its backup to
# released-backups beside that. ReleasedDataTest opens them in every later version. Run it once for
# each release that changes a stored format.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
version=${1:?usage: scripts/keep-data.sh VERSION}
dir=$(mktemp -d)
trap './winnow cluster down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT

# The index has so little memory that a few thousand keys make a run on the disk.
up() {
  ./winnow cluster up --nodes 3 --dir "$dir" --port 29100 --memory 512m --set extent.rows=1000 \
    --set index.checkpointMillis=200 --set index.memoryBytes=100000 "$@"
}

# Runs the statements on standard input, waits for freezing and checkpoints, and stops the nodes.
store() {
  psql -q -v ON_ERROR_STOP=1 postgresql://winnow@127.0.0.1:29100/winnow
  sleep 6
  ./winnow cluster down --dir "$dir"
}

# Rows FIRST to LAST, sent as the COPYth copy of their keys.
send() {
  echo "INSERT INTO kept SELECT 'v' || n % 3, n, $3, n * 1.25, n * 1000000000000.5,
    timestamptz '2020-01-01 00:00+00' + n * interval '1 hour', nullif(md5((n % 50)::text), md5('0'))
    FROM generate_series($1, $2) n;"
}

up --set ledger.snapshot_entries=10
{
  echo "CREATE TABLE kept (venue text, id bigint, copy int, amount numeric(18,2), wide numeric(38,1),
    at timestamptz, note text, PRIMARY KEY (venue, id));"
  echo "CREATE TABLE dropped (id int PRIMARY KEY); INSERT INTO dropped VALUES (1); DROP TABLE dropped;"
  echo "CREATE ROLE auditor LOGIN PASSWORD 'kept'; GRANT reader TO auditor;"
  send 1 1200 1
  send 1101 1200 2
  send 1201 2400 1
  echo "ALTER TABLE kept ADD COLUMN added boolean;"
  echo "CREATE TABLE long_values (id int PRIMARY KEY, patterned text, wordy text);"
  echo "INSERT INTO long_values SELECT n, repeat(md5('a'), 9) || lpad(n::text, 4, '0'),
    CASE WHEN n % 10 > 0 THEN repeat(md5((n % 7)::text), 9 + n % 5) || n END
    FROM generate_series(1, 1000) n;"
  echo "CREATE TABLE many_keys (id int PRIMARY KEY);"
  echo "INSERT INTO many_keys SELECT generate_series(1, 10000);"
  # These leave an open extent with losers in the last snapshot.
  printf 'INSERT INTO many_keys VALUES (%d);\n' {1..10}
} | store

# An emptied node retires its former self. No snapshot follows, so every start replays that entry.
rm -r "$dir/node-2"
up --set ledger.snapshot_entries=2000
{
  send 2401 2500 1
  send 1 100 2
  echo "CREATE VIEW late AS SELECT 1; DROP VIEW late;"
  echo "CREATE VIEW late AS SELECT count(*) FROM kept WHERE id > 2400; GRANT SELECT ON late TO auditor;"
} | store
mkdir -p lab/src/test/released{,-backups}
tar -C "$dir" --exclude=drafts --owner=0 --group=0 -Sczf "lab/src/test/released/$version.tar.gz" \
  cluster.properties node-0 node-1 node-2

up
./winnow backup "$dir/backup" --url postgresql://winnow@127.0.0.1:29100/winnow
tar -C "$dir" --owner=0 --group=0 -czf "lab/src/test/released-backups/$version.tar.gz" backup
