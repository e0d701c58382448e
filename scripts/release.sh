#!/usr/bin/env bash
# Builds target/winnow-VERSION.tar.gz, which runs anywhere with only a JDK 25.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
rm -rf {server,lab}/target/lib lab/target/built
./winnow --help >/dev/null
name=winnow-$(sed -n 's/^version=//p' server/target/maven-archiver/pom.properties)
out=target/$name
rm -rf "$out"
mkdir -p "$out"/{lib,lab,scripts,examples}
cp -r winnow CHANGELOG.md docs journal "$out"
sed -e '/^<!-- .*to here/r scripts/release-start.md' -e '/^<!-- .*from here/,/^<!-- .*to here/d' README.md >"$out/README.md"
cp examples/{*.py,*.js,package.json} "$out/examples"
cp scripts/{jdk,whole-cluster}.sh "$out/scripts"
cp server/target/winnow-server.jar server/target/lib/*.jar "$out/lib"
for jar in lab/target/winnow-lab.jar lab/target/lib/*.jar; do
  [ -e "$out/lib/$(basename "$jar")" ] || cp "$jar" "$out/lab"
done
scripts/licences.sh "$PWD/$out/licences"
tar -C target -czf "$out.tar.gz" "$name"
echo "$out.tar.gz"
