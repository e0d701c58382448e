#!/usr/bin/env bash
# Prints what failed in the log of a step of ./check: each test with its message and frames, or else the errors.
set -euo pipefail
log=$1

# A long message is joined into one line, and loses its middle.
tests() {
  awk '
    function flush() {
      if (length(text) > 1000) text = substr(text, 1, 500) " ... " substr(text, length(text) - 499)
      if (text != "") print text
      text = ""
    }
    /^\[ERROR\] Tests run:|^\[INFO\]/ { listing = 0 }
    /^\[ERROR\]   |^✖ / { flush() }
    /^\[ERROR\] (Failures|Errors): *$|^✖ failing tests:/ { listing = 1; next }
    listing && NF && !/^[[:space:]]+at |^test at / { $1 = $1; text = text (text == "" ? "" : " ") $0 }
    /^\[ERROR\] Crashed tests:/ { flush(); print; getline; print }
    END { flush() }
  ' "$log"
}

# The calls of the project's own code that lie between a test and its failure, innermost first.
frames() {
  awk '
    /^\[ERROR\] winnow\..* <<< (FAILURE|ERROR)!$/ && !/Tests run:/ { test = $2; shown = 0; next }
    /^\[(ERROR|INFO)\]/ || /^\tat winnow\.[^(]*Test[.$]/ { test = "" }
    test != "" && /^\tat winnow\./ && shown++ < 6 { if (shown == 1) print test; print "  at " $2 }
  ' "$log" | sed -n 1,40p
}

errors() {
  sed -n '/^\[ERROR\] To see the full stack trace/q; /^\[ERROR\] ./p' "$log" | sed -n 1,15p
}

found=$(tests)
[ -n "$found" ] || found=$(errors)
[ -n "$found" ] || found=$(tail -n 15 "$log")
cut -c 1-1100 <<<"$found"
frames
