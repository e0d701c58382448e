#!/usr/bin/env bash
# Shows that the checks can fail. Applies each patch of lab/planted (or those given) to a scratch
# copy of HEAD, and runs the check that its header names. The header has two lines:
#
#   Check: the command that must fail
#   Shows: a regular expression that its output must match, so that a crash does not count
set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
# shellcheck source=scripts/jdk.sh
. "$root/scripts/jdk.sh"
[ $# -gt 0 ] || set -- "$root"/lab/planted/*.patch
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

status=0
for patch in "$@"; do
  name=$(basename "$patch" .patch)
  check=$(sed -n 's/^Check: //p' "$patch")
  shows=$(sed -n 's/^Shows: //p' "$patch")
  copy=$scratch/$name
  mkdir "$copy"
  git -C "$root" archive HEAD | tar -x -C "$copy"
  if ! patch --silent --strip=1 --directory="$copy" <"$patch"; then
    verdict="DOES NOT APPLY"
  elif (cd "$copy" && JAVA_TOOL_OPTIONS="-Djava.io.tmpdir=$copy" bash -c "$check") >"$copy.log" 2>&1; then
    verdict="NOT CAUGHT by $check"
  elif finding=$(grep -E -m1 -- "${shows:?no Shows line in $patch}" "$copy.log"); then
    verdict="caught: ${finding:0:120}"
  else
    verdict="FAILED FOR ANOTHER REASON: $(tail -n 20 "$copy.log")"
  fi
  [[ $verdict == caught* ]] || status=1
  printf '%-28s %s\n' "$name" "$verdict"
  rm -rf "$copy"
done
exit "$status"
