#!/usr/bin/env bash
# Installs the Python, Node.js, ODBC and psql clients that ClientsTest drives, and lints and type-checks
# the examples with them. Also installs the S3 servers and pyiceberg. Needs micromamba and npm.
# Without this, those tests are skipped, or fail under -DallClients, as in CI.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../examples"
if [ ! -x target/python/bin/django-admin ]; then
  micromamba create -q -y -p "$PWD/target/python" -c conda-forge \
    python=3.12 psycopg=3.3 sqlalchemy=2.1 pandas=3.0 django=6.0 postgresql=18 pandas-stubs mypy ruff
fi
# The ODBC driver needs an older libpq.
if [ ! -x target/odbc/bin/python ]; then
  micromamba create -q -y -p "$PWD/target/odbc" -c conda-forge python=3.12 pyodbc=5 psqlodbc
fi
if [ ! -x ../lab/target/s3/bin/weed ]; then
  micromamba create -q -y -p "$PWD/../lab/target/s3" -c conda-forge minio-server=2025.01.20 seaweedfs=4.18
fi
if [ ! -x ../lab/target/iceberg/bin/python ]; then
  micromamba create -q -y -p "$PWD/../lab/target/iceberg" -c conda-forge python=3.13 pyiceberg=0.11 pyarrow
fi
npm ci --silent
target/python/bin/ruff format --no-cache --line-length 100 --check ./*.py
target/python/bin/ruff check --no-cache --line-length 100 ./*.py
target/python/bin/mypy --strict --cache-dir target/mypy ./*.py
npm run --silent lint
