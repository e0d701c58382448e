#!/usr/bin/env bash
# Fills the folder $1 with a list of the libraries, and the licence texts that their jars lack.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
# shellcheck source=scripts/jdk.sh
. scripts/jdk.sh
need_maven
out=$1
plugin=org.codehaus.mojo:license-maven-plugin:2.7.0

mvn -B -q compile "$plugin:aggregate-add-third-party" -Dlicense.outputDirectory="$out" -Dlicense.force \
  -Dlicense.includedScopes=compile,runtime -Dlicense.excludedArtifacts=winnow-server -Dlicense.failOnMissing >&2

# The file, the plugin's name for the licence, and the first year and holder of the copyright.
text() {
  mvn -B -q -N "$plugin:update-project-license" -Dlicense.acceptPomPackaging -Dlicense.force \
    -Dlicense.licenceFile="$out/$1.txt" -Dlicense.licenseName="$2" -Dlicense.inceptionYear="${3:-0}" \
    -Dlicense.ignoreLastDate -Dlicense.organizationName="${4:-none}" >&2
}
text Apache-2.0 apache_v2
text jts-core epl_v2
text protobuf-java bsd_3 2008 "Google Inc."
text zstd-jni bsd_2 2015 "Luben Karavelov"
text pcollections mit 2008 "Harold Cooper and the PCollections authors"
text duckdb_jdbc mit 2018 "Stichting DuckDB Foundation"
