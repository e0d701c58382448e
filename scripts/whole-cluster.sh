#!/usr/bin/env bash
# One step of the full-size run, on one load machine. docs/testing/full-size-run.md has the steps' order.
set -euo pipefail
winnow=$(dirname "${BASH_SOURCE[0]}")/../winnow
name=${1:?give a step, such as main, or main.2 for its second try}
shift
: "${URL:?set URL to all the nodes}" "${PARTS:=1}" "${PART:=0}" "${SHRINK:=1}" "${KEYS:=venue}"
: "${EVEN_FEEDS:=600}" "${MINUTE:=60}"
rows=$((40000000000 / SHRINK))
rate=$((1500000 / SHRINK))
readers=$((3000 / SHRINK))
active=$(((299 + SHRINK) / SHRINK))

bench() {
  "$winnow" bench --url "$URL" --parts "$PARTS" --part "$PART" --timeout 120 "$@"
}

# Runs a command beside the rest of the step, on the last load machine only.
beside() {
  if [ "$PART" = $((PARTS - 1)) ]; then
    ("$winnow" "$@" --url "$URL" 2>&1 | sed -u "s/^/[$1] /") &
    companion=$!
  fi
}

main_job() {
  bench --rate $rate --batch 80000 --pipeline 20 --linger 250 --poll 250 --readers $readers --active $active "$@"
}

# await WHAT QUERY: asks until the query is true, and says how long that took.
await() {
  until [ "$(psql -XAt "$URL" -c "$2" 2>/dev/null)" = t ]; do
    if [ $SECONDS -gt $((30 * MINUTE)) ]; then
      echo "$1: not within $SECONDS s" >&2
      exit 1
    fi
    sleep 1
  done
  echo "$1 after $SECONDS s"
}

promises=(promises --rate 2000)
companion=
status=0
case ${name%%.*} in
  cold)
    main_job --keys "$KEYS" --rows $rows --even-rows $rows --even-feeds "$EVEN_FEEDS" \
      --seconds $((3 * MINUTE)) "$@"
    ;;
  load)
    bench --resume "$name" --even-history --history "${UP_TO:-$rows}" --rows "${UP_TO:-$rows}" \
      --poll 2000 --readers 0 "$@"
    ;;
  main)
    beside "${promises[@]}" --healthy --seconds $((5 * MINUTE))
    main_job --resume "$name" --seconds $((5 * MINUTE)) "$@"
    ;;
  catch-up)
    await "Projections caught up" \
      "SELECT count(*) = 0 FROM sys.projections WHERE NOT made OR lag > $((10 * rate))"
    psql -X "$URL" -c "SELECT key_columns, slices, uses, stored_rows, bytes FROM sys.projections"
    ;;
  rush)
    active=$readers
    main_job --resume "$name" --seconds $((3 * MINUTE)) "$@"
    ;;
  restart)
    await "All nodes served" "SELECT bool_and(up) AND watermark() > 0 FROM sys.nodes"
    main_job --resume "$name" --seconds $((3 * MINUTE)) "$@"
    ;;
  burst)
    main_job --resume "$name" --seconds $((MINUTE / 4)) \
      --then "name=Burst,rate=$((10 * rate)),seconds=10,even" "$@"
    ;;
  replay)
    main_job --resume "$name" --seconds $((MINUTE / 4)) --then \
      "name=Replay,rate=$rate,seconds=$MINUTE,disturb=replay,rows=$((50000000 / SHRINK)),at=1" "$@"
    ;;
  fault)
    beside "${promises[@]}" --seconds $((2 * MINUTE))
    main_job --resume "$name" --seconds $((2 * MINUTE)) "$@"
    ;;
  heavy) beside bench heavy --repeats 1 "$@" ;;
  verify) beside verify --share "${SHARE:-1%}" trades "$@" ;;
  *)
    echo "The steps are cold, load, catch-up, main, rush, restart, burst, replay, fault, heavy and verify." >&2
    exit 2
    ;;
esac || status=$?
[ -z "$companion" ] || wait "$companion" || status=$?
echo "The step $name ended with status $status"
exit $status
