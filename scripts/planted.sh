#!/usr/bin/env bash
# Shows that the checks can fail. Applies each patch of lab/planted (or those given) to a scratch
# copy of HEAD. There it runs the test on the patch's "Caught by:" line, and the promise check that
# lab/planted/promises.txt lists for it, if any. Each must fail, and not just by crashing.
set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
# shellcheck source=scripts/jdk.sh
. "$root/scripts/jdk.sh"
need_maven
[ $# -gt 0 ] || set -- "$root"/lab/planted/*.patch
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
status=0

# expect_failure TITLE PATTERN COMMAND...: the command must fail with the pattern in its output.
expect_failure() {
  local title=$1 pattern=$2 finding
  shift 2
  if (cd "$scratch/copy" && "$@") >"$scratch/log" 2>&1; then
    echo "  NOT CAUGHT by $title"
    status=1
  elif finding=$(grep -E -o -- "$pattern" "$scratch/log" | sort -u | paste -s -d ' '); then
    echo "  caught by $title: $finding"
  else
    echo "  $title FAILED FOR ANOTHER REASON:"
    tail -n 20 "$scratch/log"
    status=1
  fi
}

for patch in "$@"; do
  name=$(basename "$patch" .patch)
  echo "$name"
  rm -rf "$scratch/copy"
  mkdir "$scratch/copy"
  git -C "$root" archive HEAD | tar -x -C "$scratch/copy"
  if ! patch --silent --strip=1 --directory="$scratch/copy" <"$patch"; then
    echo "  DOES NOT APPLY"
    status=1
    continue
  fi
  test=$(sed -n 's/^Caught by: \([^ ]*\).*/\1/p' "$patch")
  expect_failure "${test:?$name has no Caught by line}" 'Tests run: [0-9]+, (Failures: [1-9]|Failures: 0, Errors: [1-9])[0-9]*' \
    mvn -B -q test "-Dtest=$test"
  read -r -a words <<<"$(sed -n "s/^$name //p" "$root/lab/planted/promises.txt")"
  if [ ${#words[@]} -gt 0 ]; then
    expect_failure "winnow promises" "BROKEN (${words[0]})" \
      ./winnow promises --dir "$scratch/copy" "${words[@]:1}"
  fi
done
exit "$status"
