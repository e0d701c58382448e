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

# The file, the plugin's name for the licence, and the years and holders of the copyright. The plugin
# takes only one year, so 0 stands in for them.
text() {
  mvn -B -q -N "$plugin:update-project-license" -Dlicense.acceptPomPackaging -Dlicense.force \
    -Dlicense.licenceFile="$out/$1.txt" -Dlicense.licenseName="$2" -Dlicense.inceptionYear=0 \
    -Dlicense.ignoreLastDate -Dlicense.organizationName="copyright holder" >&2
  sed -i "s/^Copyright (c) 0, .*/Copyright (c) ${3:-}/" "$out/$1.txt"
}
text Apache-2.0 apache_v2
text jts-core epl_v2
text protobuf-java bsd_3 "2008 Google Inc. All rights reserved."
text zstd-jni bsd_2 "2015-present, Luben Karavelov"
text pcollections mit "2008-2011, 2014-2020, 2022 Harold Cooper, gil cattaneo, Gleb Frank, \
Günther Grill, Ilya Gorbunov, Jirka Kremser, Jochen Theodorou, Johnny Lim, Liam Miller, Mark Perry, \
Matei Dragu, Mike Klein, Oleg Osipenko, Ran Ari-Gur, Shantanu Kumar, and Valeriy Vyrva."
text duckdb_jdbc mit "2018-2026 Stichting DuckDB Foundation"

# The native code inside zstd-jni, lz4-java and snappy-java.
text zstd bsd_3 "Meta Platforms, Inc. and affiliates. All rights reserved."
text lz4 bsd_2 "2011-2020, Yann Collet"
text snappy bsd_3 "2011, Google Inc. All rights reserved."
