#!/usr/bin/env bash
# Usage: append_metadata.sh MODULE_FILE EXTENSION_VERSION DUCKDB_VERSION
# DuckDB loads only a file that ends with eight fields of 32 bytes and a signature of 256 bytes.
set -euo pipefail
for field in "" "" "" CPP "$2" "v$3" "linux_$(dpkg --print-architecture)" 4; do
  printf '%-32s' "$field"
done | tr ' ' '\0' >>"$1"
head --bytes 256 /dev/zero >>"$1"
