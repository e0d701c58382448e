#!/usr/bin/env bash
# Writes a small cluster's folders to lab/src/test/released/VERSION.tar.gz, and its backups to
# released-backups and released-buckets beside that. The tests in winnow.released open them in every
# later version. Run it once for each release that changes a stored format, after scripts/clients.sh.
# LAUNCHER is that release's, by default this tree's.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
version=${1:?usage: scripts/keep-data.sh VERSION [LAUNCHER]}
winnow=${2:-./winnow}
dir=$(mktemp -d)
minio=
trap '"$winnow" cluster down --dir "$dir" >/dev/null; [ -z "$minio" ] || kill -9 "$minio"; rm -rf "$dir"' EXIT

# The index has so little memory that a few thousand keys make a run on the disk.
up() {
  "$winnow" cluster up --nodes 3 --dir "$dir" --port 29100 --memory 512m --set extent.rows=1000 \
    --set index.checkpointMillis=200 --set index.memoryBytes=100000 --set expiry.graceMillis=1000 "$@"
}

sql() {
  psql -q -v ON_ERROR_STOP=1 postgresql://winnow@127.0.0.1:29100/winnow "$@"
}

# Runs the statements on standard input, waits for freezing and checkpoints, and stops the nodes.
store() {
  sql
  sleep 6
  "$winnow" cluster down --dir "$dir"
}

# Rows FIRST to LAST, sent as the COPYth copy of their keys.
send() {
  echo "INSERT INTO kept SELECT 'v' || n % 3, n, $3, n * 1.25, n * 1000000000000.5,
    timestamptz '2020-01-01 00:00+00' + n * interval '1 hour', nullif(md5((n % 50)::text), md5('0'))
    FROM generate_series($1, $2) n;"
}

# Every kind of definition, under names that begin with PREFIX.
define() {
  cat <<SQL
CREATE TABLE $1_first (id int PRIMARY KEY, total int);
INSERT INTO $1_first VALUES (1, 10), (2, 20);
CREATE VIEW $1_all AS SELECT * FROM $1_first;
CREATE VIEW $1_sum AS SELECT min(total)::bigint AS n FROM $1_all;
CREATE ROLE $1_group;
CREATE ROLE $1_user LOGIN PASSWORD 'kept' IN ROLE $1_group;
ALTER ROLE $1_user SET statement_timeout = '30s';
CREATE ROLE $1_gone; GRANT SELECT ON $1_first TO $1_gone; DROP ROLE $1_gone;
GRANT SELECT ON $1_sum TO $1_group;
GRANT SELECT, INSERT ON $1_first TO $1_user; REVOKE SELECT ON $1_first FROM $1_user;
CREATE OR REPLACE VIEW $1_sum AS SELECT sum(total) AS n FROM $1_all;
ALTER VIEW $1_all RENAME TO $1_rows;
ALTER TABLE $1_first RENAME COLUMN total TO balance;
ALTER TABLE $1_first ADD COLUMN total text;
INSERT INTO $1_first VALUES (3, 30, 'added');
BEGIN;
SET LOCAL winnow.check_copies = off;
CREATE TABLE $1_next (PRIMARY KEY (id)) AS SELECT id + 6 AS id FROM $1_first;
ALTER TABLE $1_first RENAME TO $1_moved;
ALTER TABLE $1_next RENAME TO $1_first;
COMMIT;
SET TIME ZONE 'Asia/Tokyo';
CREATE VIEW $1_zoned AS SELECT timestamptz '2020-01-01 09:00' AS at;
GRANT SELECT ON $1_zoned TO PUBLIC;
CREATE SUBSCRIPTION $1_feed CONNECTION '127.0.0.1:0' TOPIC 'trades' INTO $1_moved (id, balance)
  WITH (format csv, delimiter ';');
RESET TIME ZONE;
SQL
}

# Amendments, cancels and late versions under a materialized view. Of three days' rows, the first's
# keys are spent, the second's stay in stubs, and the third is whole. The names begin with PREFIX.
age() {
  cat <<SQL
CREATE TABLE $1_events (id int, version int, cancelled boolean, account int, quantity bigint,
  PRIMARY KEY (id, version)) WITH (version_column = version, cancel_column = cancelled);
INSERT INTO $1_events SELECT n, 1, false, n % 2, n FROM generate_series(1, 2000) n;
CREATE MATERIALIZED VIEW $1_positions AS
  SELECT account, count(*), sum(quantity), max(quantity) FROM latest.$1_events GROUP BY account;
\\! sleep 4
INSERT INTO $1_events SELECT n, 3, n % 20 = 0, 0, -n FROM generate_series(10, 2000, 10) n;
INSERT INTO $1_events SELECT n, 2, false, 0, 0 FROM generate_series(50, 2000, 50) n;
CREATE TABLE $1_fills (day date, id int, note text, PRIMARY KEY (day, id));
INSERT INTO $1_fills SELECT '2020-01-01', n, md5(n::text) FROM generate_series(1, 1000) n;
ALTER TABLE $1_fills CLOSE day BEFORE '2020-01-02';
INSERT INTO $1_fills SELECT '2020-01-02', n % 900, md5(n::text) FROM generate_series(1, 1000) n;
SELECT watermark() AS floor \\gset
INSERT INTO $1_fills SELECT '2020-01-03', n, md5(n::text) FROM generate_series(1, 1000) n;
ALTER TABLE $1_fills EXPIRE BEFORE :floor;
ALTER TABLE $1_fills SET (retention = '900 years', close_column = day, close_after = '900 years');
\\! sleep 15
SQL
}

# Changed columns under an index, barred roles and a paused sink. The names begin with PREFIX.
change() {
  cat <<SQL
CREATE TABLE $1_orders (id int PRIMARY KEY, size smallint, ref varchar(4) NOT NULL, gone text);
INSERT INTO $1_orders SELECT n, n, 'r' || n % 100, 'gone' FROM generate_series(1, 1500) n;
CREATE INDEX $1_by_ref ON $1_orders (ref);
ALTER TABLE $1_orders ALTER COLUMN size TYPE bigint, ALTER COLUMN ref DROP NOT NULL, DROP COLUMN gone;
ALTER TABLE $1_orders ADD COLUMN gone text;
ALTER TABLE $1_orders ALTER COLUMN gone SET DEFAULT 'new';
INSERT INTO $1_orders (id, size) VALUES (0, 10000000000);
CREATE ROLE barred_$1 LOGIN PASSWORD 'kept';
ALTER ROLE barred_$1 NOLOGIN VALID UNTIL '2020-01-01 00:00+00';
CREATE SINK $1_sink FROM $1_orders INTO KAFKA CONNECTION '127.0.0.1:0' TOPIC 'orders' WITH (enabled false);
SQL
}

# Takes advisory lock KEY until the nodes stop. Another connection waits for it, and gives up.
lock() {
  sql -c "SELECT pg_advisory_lock($1)" -c '\! sleep 60' >/dev/null &
  sleep 2
  sql -v ON_ERROR_STOP=0 >/dev/null <<SQL
SELECT pg_advisory_lock(9);
SET statement_timeout = '3s';
SELECT pg_advisory_lock($1);
SELECT pg_advisory_unlock(9);
SQL
}

# Leaves a member joining: its node is admitted, and then finds that node 0 has its SQL port.
fail_to_join() {
  ! "$winnow" node --dir "$dir/joining" --memory 512m --join 127.0.0.1:29100 --listen 127.0.0.1:32100
}

up --set ledger.snapshot_entries=10
lock 1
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
  define snap
  change snap
  age snap
  # These leave an open extent with losers in the last snapshot.
  printf 'INSERT INTO many_keys VALUES (%d);\n' {1..10}
} | store

# An emptied node retires its former self. No snapshot follows, so every start replays that entry.
rm -r "$dir/node-2"
up --set ledger.snapshot_entries=2000
fail_to_join
lock 2
{
  send 2401 2500 1
  send 1 100 2
  echo "CREATE VIEW late AS SELECT 1; DROP VIEW late;"
  echo "CREATE VIEW late AS SELECT count(*) FROM kept WHERE id > 2400; GRANT SELECT ON late TO auditor;"
  define log
  echo "CREATE TABLE log_large (id int PRIMARY KEY, body text);"
  echo "INSERT INTO log_large SELECT n, repeat((n % 10)::text, 20000) FROM generate_series(1, 1000) n;"
  change log
  age log
  echo "ALTER CLUSTER SET TOLERATE 2;"
} | store
mkdir -p lab/src/test/released{,-backups,-buckets}
tar -C "$dir" --exclude=drafts --owner=0 --group=0 -Sczf "lab/src/test/released/$version.tar.gz" \
  cluster.properties node-0 node-1 node-2

up --set storage.checkpointMillis=2000
"$winnow" backup "$dir/backup" --url postgresql://winnow@127.0.0.1:29100/winnow
tar -C "$dir" --owner=0 --group=0 -czf "lab/src/test/released-backups/$version.tar.gz" backup

mkdir -p "$dir/s3/records"
HOME=$dir MINIO_ROOT_USER=kept-access MINIO_ROOT_PASSWORD=kept-secret MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CALLHOME_ENABLE=off \
  lab/target/s3/bin/minio server "$dir/s3" --address 127.0.0.1:29190 >"$dir/minio.log" 2>&1 &
minio=$!
curl -fs --noproxy '*' --retry 30 --retry-delay 1 --retry-all-errors http://127.0.0.1:29190/minio/health/cluster
sql -c "ALTER CLUSTER SET STORAGE 's3://records/kept'
  WITH (endpoint 'http://127.0.0.1:29190', region 'us-east-1', access_key 'kept-access', secret_key 'kept-secret')"
until [ "$(sql -Atc 'SELECT checkpoint FROM sys.storage')" -ge 2 ]; do sleep 1; done
"$winnow" cluster down --dir "$dir"
tar -C "$dir/s3/records" --owner=0 --group=0 -czf "lab/src/test/released-buckets/$version.tar.gz" kept
