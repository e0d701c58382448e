#!/usr/bin/env bash
# machine-times.sh PID_FILE METRICS_URL [CURL_OPTION...]: prints where a node's machine spends its time,
# every 5 s until it is stopped. docs/testing/full-size-run.md has the columns.
set -uo pipefail
pid_file=${1:?give the file with the process id of the node}
metrics=${2:?give the URL of the metrics of the node}
shift 2

machine() {
  awk -v now="$EPOCHSECONDS" '
    FILENAME == "/proc/stat" && $1 == "cpu" { cpu = ($2 + $3) " " ($4 + $7 + $8) " " $5 " " $6 " " $9 }
    FILENAME == "/proc/diskstats" && $3 ~ /^([sv]d[a-z]+|nvme[0-9]+n[0-9]+)$/ { read += $6; written += $10; busy += $13 }
    END { printf "machine %d %s %.0f %.0f %.0f\n", now, cpu, read / 2, written / 2, busy }' /proc/{stat,diskstats}
}

node() {
  awk -v now="$EPOCHSECONDS" '{ sub(/.*\) /, ""); print "process", now, $12, $13 }' "/proc/$(<"$pid_file")/stat"
  curl -s -m 4 "$@" "$metrics" | awk -v now="$EPOCHSECONDS" -v names="ingest_rows link_sent_bytes \
link_sent_messages process_compiling_millis process_collecting_millis leader disk_free_bytes" '
    { name = $1; gsub(/^winnow_|_total|\{.*/, "", name); value[name] += $NF }
    END {
      if (NR == 0) exit
      printf "meters %d", now
      for (i = 1; i <= split(names, wanted, " "); i++) printf " %.0f", value[wanted[i]]
      print ""
    }'
}

while sleep 5; do
  machine
  node "$@" 2>/dev/null
done
