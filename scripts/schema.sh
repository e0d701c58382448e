#!/usr/bin/env bash
# Brings the schema files up to date with the records, and checks them against every release.
# With a VERSION, also keeps them as that release's, which all later ones must go on reading.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
# shellcheck source=scripts/jdk.sh
source scripts/jdk.sh
find_jdk
need_maven
mvn -B -q -pl server test -Dtest=SchemaTest -Dschema.update=true "-Dschema.release=${1:-}"
