#!/usr/bin/env bash
# Fills one node with one-row segments, and at each size restarts it and prints what they cost.
# Usage: many-segments.sh DIR PORT [SEGMENTS...]. Needs psql and pgbench. A RAM disk is quickest.
set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
# shellcheck source=scripts/jdk.sh
. "$root/scripts/jdk.sh"
dir=$1 port=$2
shift 2
[ $# -gt 0 ] || set -- 40000 400000
tables=16
url=postgresql://winnow@127.0.0.1:$port/winnow
export PGOPTIONS="-c winnow.cache=off -c client_min_messages=warning"
ulimit -n 4096

up() { "$root/winnow" cluster up --dir "$dir" --nodes 1 --port "$port" --set extent.rows=1 >/dev/null; }
down() { "$root/winnow" cluster down --dir "$dir" >/dev/null; }
sql() { psql -XAtq -v ON_ERROR_STOP=1 "$url" -c "$1"; }
millis() { echo $(($(date +%s%N) / 1000000)); }
ticks() { awk '{print $14 + $15}' "/proc/$pid/stat"; }

# The median of 10 s of one statement, after as long again to warm up. :n and :t are a random row and table.
median() {
  printf '\\set n random(0, %d)\n\\set t random(0, %d)\n%s;\n' $((each - 1)) $((tables - 1)) "$2" >"$dir/script"
  pgbench -n -f "$dir/script" -T 10 "$url" >/dev/null
  pgbench -n -f "$dir/script" -T 10 -l --log-prefix "$dir/times" "$url" >/dev/null
  cut -d' ' -f3 "$dir"/times.* | sort -n |
    awk -v name="$1" '{t[NR] = $1} END {printf "  %-22s %.2f ms\n", name, t[int((NR + 1) / 2)] / 1000}'
  rm "$dir"/times.*
}

up
trap down EXIT
for ((table = 0; table < tables; table++)); do
  sql "CREATE TABLE IF NOT EXISTS t$table (id bigint PRIMARY KEY, day date, v bigint)"
done
for segments in "$@"; do
  each=$((segments / tables))
  have=$(sql "SELECT count(*) FROM t0")
  printf '%s\n' "INSERT INTO t:client_id VALUES (:n, date '2020-01-01' + :n / 100, 1);" '\set n :n + 1' >"$dir/script"
  [ "$have" -ge $each ] || pgbench -n -f "$dir/script" -D "n=$have" -c $tables -t $((each - have)) "$url" >/dev/null
  until [ "$(sql "SELECT count(*) FROM sys.extents WHERE state <> 'frozen' AND raw_rows > 0")" = 0 ]; do sleep 1; done
  down
  echo "$segments segments"
  start=$(millis)
  up
  [ "$(sql "SELECT v FROM t0 WHERE id = 7")" = 1 ]
  echo "  restart                $(($(millis) - start)) ms"
  pid=$(cat "$dir/node-0.pid")
  sleep 15
  before=$(ticks)
  sleep 30
  echo "  idle                   $((($(ticks) - before) / 3)) thousandths of a core"
  median "look-up, any table" "SELECT v FROM t:t WHERE id = :n"
  median "look-up, one table" "SELECT v FROM t$((tables / 2)) WHERE id = :n"
  median "one day, any table" "SELECT sum(v) FROM t:t WHERE day = date '2020-01-01' + :n / 100"
  median "one day, one table" "SELECT sum(v) FROM t$((tables / 2)) WHERE day = date '2020-01-01' + :n / 100"
  median "count(*)" "SELECT count(*) FROM t$((tables / 2))"
  for ((table = 0; table < tables; table++)); do
    [ "$(sql "SELECT count(*), sum(v), sum(id) FROM t$table")" = "$each|$each|$((each * (each - 1) / 2))" ]
  done
  echo "  open files             $(find "/proc/$pid/fd" -mindepth 1 | wc -l)"
  sleep 5
  "$JAVA_HOME/bin/jcmd" "$pid" GC.class_histogram | awk 'END {printf "  live heap              %.0f MB\n", $3 / 1e6}'
done
