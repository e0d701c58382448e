#!/usr/bin/env bash
# Installs the Python and Node.js clients that ClientsTest drives, and lints and type-checks the
# examples with them. Needs micromamba and npm. Without this, those tests are skipped, or
# fail under -DallClients, as in CI.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../examples"
if [ ! -x target/python/bin/mypy ]; then
  micromamba create -q -y -p "$PWD/target/python" -c conda-forge \
    python=3.12 psycopg=3.3 sqlalchemy=2.1 pandas=3.0 pandas-stubs mypy ruff
fi
npm ci --silent
target/python/bin/ruff format --no-cache --line-length 100 --check ./*.py
target/python/bin/ruff check --no-cache --line-length 100 ./*.py
target/python/bin/mypy --strict --cache-dir target/mypy ./*.py
npm run --silent lint
