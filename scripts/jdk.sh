# shellcheck shell=bash
# Sourced by the entry scripts: points JAVA_HOME at a JDK 25 or newer.

is_jdk_25() {
  local major
  major=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release" 2>/dev/null)
  [ -x "$1/bin/javac" ] && [ "${major:-0}" -ge 25 ]
}

find_jdk() {
  local on_path candidate
  on_path=$(dirname "$(dirname "$(readlink -f "$(command -v java || echo /none)")")")
  for candidate in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "Winnow needs JDK 25 or newer, and found none. Install one (https://adoptium.net," >&2
  echo "or 'apt-get install openjdk-25-jdk-headless'), or point JAVA_HOME at yours." >&2
  exit 1
}

need_maven() {
  if ! command -v mvn >/dev/null; then
    echo "Building Winnow needs Apache Maven 3.8 or newer, and 'mvn' is not on the PATH." >&2
    echo "Install it with 'apt-get install maven', or from https://maven.apache.org." >&2
    exit 1
  fi
}

find_jdk
