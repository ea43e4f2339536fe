#!/usr/bin/env bash
# Installs SlateDB, Delta Lake and Lance into .tools/, then runs them beside deedstore.
# Needs deed, deed-emulator and deed-library-bench in build/release/bin.
#
# Usage: bench/peers/run.sh [OPTION...]; --help lists the options.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
source scripts/environment.sh

install_table_formats
install_npm_packages bench/peers .tools/slatedb
exec "$PYTHON" bench/peers/compare_peers.py "$@"
