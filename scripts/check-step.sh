#!/usr/bin/env bash
# One step of ./check, which runs several at once. Further arguments go to Maven.
set -euo pipefail
step=$1
shift
cores=${WINNOW_TEST_CORES:?run ./check}
trap 'printf "%-14s %4d s  %s\n" "$step" $SECONDS "$([ $? = 0 ] && echo passed || echo FAILED)" >>target/steps' EXIT
trap 'exit 1' INT TERM
exec > >(tee "target/$step.log") 2>&1

# Maven finds the server's classes only after a compile phase. Steps that run together must not write them.
built=(mvn -B -Dmaven.main.skip -Dmaven.resources.skip compile)
lab=("${built[@]}" surefire:test@default-test -DskipServerTests)
# A node that counts eight cores warms itself up on them, for up to 40 s of processor time. These
# JVMs share their cores, so they and their nodes count only a few.
sharing=(-DforkCount="$WINNOW_TEST_JVMS" "-DtestJvmOptions=-XX:ActiveProcessorCount=$((cores < 6 ? cores : 6))")
simulations='winnow/sim/**/*Test.java'
server_cores=()
lab_cores=()
server_forks=$WINNOW_TEST_JVMS
if [ "$WINNOW_STEPS_AT_ONCE" != 1 ]; then
  # The lab's clusters would delay the elections in the server's tests.
  server_cores=(scripts/own-cores/run.sh 1 1 4)
  lab_cores=(scripts/own-cores/run.sh 2 4 4)
  server_forks=$((cores / 5))
fi
export WINNOW_JDK=$JAVA_HOME WINNOW_TEST_FORKS=$((cores < 8 ? 1 : cores / 8))
alone=(surefire:test@alone "-Djvm=$PWD/scripts/own-cores/bin/java" "-DaloneForks=$WINNOW_TEST_FORKS")

case $step in
  compile) mvn -B -q test-compile "$@" ;;
  build)
    rm -rf {server,lab}/target/{classes,test-classes,maven-status,lint} lab/target/built
    ./winnow --help >/dev/null
    mvn -B -q test-compile "$@"
    ;;
  scripts)
    shellcheck -x winnow check .ci/run scripts/*.sh scripts/own-cores/{run.sh,bin/java} console/check
    gcc -Wall -Wextra -Werror -fanalyzer -c -o /dev/null lab/src/main/resources/winnow/lab/faults/shim.c
    (cd lab/peers && npm install --silent --no-save --ignore-scripts && npm run --silent lint)
    ;;
  clients)
    if command -v micromamba >/dev/null; then
      scripts/clients.sh
    else
      echo "Skipping the Python and Node.js clients and the S3 servers: they need micromamba (https://mamba.readthedocs.io)." >&2
    fi
    ;;
  lint) "${server_cores[@]}" mvn -B -Plint spotless:check test-compile "$@" ;;
  console) "${server_cores[@]}" console/check ;;
  server-tests)
    "${server_cores[@]}" "${built[@]}" surefire:test@default-test -pl server -DforkCount="$server_forks" "$@"
    ;;
  lab-tests) "${lab_cores[@]}" "${lab[@]}" "${sharing[@]}" "$@" ;;
  lab-clusters)
    "${lab_cores[@]}" "${lab[@]}" "${sharing[@]}" -Dsurefire.excludes="$simulations,**/*\$*" "$@"
    ;;
  simulations)
    "${server_cores[@]}" "${lab[@]}" -DforkCount="$server_forks" -Dsurefire.includes="$simulations" -DtempDir=simulations "$@"
    ;;
  server-alone) "${built[@]}" "${alone[@]}" -pl server "$@" ;;
  lab-alone) "${built[@]}" "${alone[@]}" -DskipServerTests "$@" ;;
esac
