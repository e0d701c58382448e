#!/usr/bin/env bash
# Prints what failed in the log of a step of ./check: each test with the start of its message, or else the errors.
set -euo pipefail
log=$1

tests() {
  awk '
    /^\[ERROR\] Tests run:|^\[INFO\]/ { listing = 0 }
    listing && /^\[ERROR\]   |^✖ / { lines = 0 }
    /^\[ERROR\] (Failures|Errors): *$|^✖ failing tests:/ { listing = 1; next }
    listing && NF && !/^[[:space:]]+at |^test at / && lines++ < 8
    /^\[ERROR\] Crashed tests:/ { print; getline; print }
  ' "$log"
}

errors() {
  sed -n '/^\[ERROR\] To see the full stack trace/q; /^\[ERROR\] ./p' "$log" | sed -n 1,15p
}

found=$(tests)
[ -n "$found" ] || found=$(errors)
[ -n "$found" ] || found=$(tail -n 15 "$log")
cut -c 1-500 <<<"$found"
