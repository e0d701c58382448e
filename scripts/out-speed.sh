#!/usr/bin/env bash
# Measures the ways out of a table, with their data in a folder that is kept between calls.
#   load DIR ROWS    makes the table that export reads
#   export DIR CORES [WHERE]   exports it twice, with the node and the command on these cores
#   sink DIR RATE SECONDS [NODES]   feeds at this rate beside a sink into a local broker
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
# shellcheck source=scripts/jdk.sh
source scripts/jdk.sh
find_jdk
winnow=${WINNOW:-./winnow}
url=postgresql://winnow@127.0.0.1:15433/winnow
mkdir -p "$2"
dir=$(cd "$2" && pwd)

start_broker() {
  local settings=$dir/broker.properties
  [ -s lab/target/test.classpath ] ||
    mvn -B -q package dependency:build-classpath -Dmaven.test.skip=true -Dmdep.outputFile=target/test.classpath
  kafka=("$JAVA_HOME/bin/java" -Xmx2g -cp "$(cat lab/target/test.classpath)")
  printf '%s\n' process.roles=broker,controller node.id=1 "log.dirs=$dir/kafka" num.partitions=8 \
    listeners=PLAINTEXT://127.0.0.1:19092,CONTROLLER://127.0.0.1:19093 \
    controller.listener.names=CONTROLLER controller.quorum.voters=1@127.0.0.1:19093 \
    {offsets.topic,transaction.state.log}.{replication.factor,num.partitions}=1 \
    transaction.state.log.min.isr=1 >"$settings"
  "${kafka[@]}" kafka.tools.StorageTool format -c "$settings" -t MkU3OEVBNTcwNTJENDM2Qk >"$dir/broker.log" 2>&1
  "${kafka[@]}" kafka.Kafka "$settings" >"$dir/broker.log" 2>&1 &
  broker=$!
}

case $1 in
  load)
    "$winnow" cluster up --nodes 1 --dir "$dir/table" --port 15433
    "$winnow" bench --url "$url" --rows "$3" --rate 0 --readers 0 | tail -1
    "$winnow" cluster down --dir "$dir/table"
    ;;
  export)
    taskset -c "$3" "$winnow" cluster up --nodes 1 --dir "$dir/table" --port 15433 >/dev/null
    trap '"$winnow" cluster down --dir "$dir/table" >/dev/null' EXIT
    TIMEFORMAT='%R s, of which the command took %U + %S s of CPU'
    for _ in 1 2; do
      time taskset -c "$3" "$winnow" export --url "$url" "SELECT * FROM trades ${4:-}" "$dir/out.parquet"
      rm "$dir/out.parquet"
    done
    ;;
  sink)
    start_broker
    trap 'kill -9 $broker; "$winnow" cluster down --dir "$dir/fed" >/dev/null; rm -rf "$dir"/{fed,kafka}' EXIT
    "$winnow" cluster up --nodes "${5:-5}" --dir "$dir/fed" --port 15433 >/dev/null
    "$winnow" bench --url "$url" --rate "$3" --seconds "$4" --readers 0 >"$dir/bench.log" &
    feeds=$!
    until psql "$url" -qc "CREATE SINK s FROM trades INTO KAFKA CONNECTION '127.0.0.1:19092' TOPIC 't'" 2>/dev/null; do
      kill -0 $feeds
      sleep 0.2
    done
    while kill -0 $feeds 2>/dev/null; do
      psql "$url" -Atc "SELECT position, lag, lag_ms, last_error FROM sys.sinks"
      sleep 2
    done
    tail -2 "$dir/bench.log"
    ;;
esac
