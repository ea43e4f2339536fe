#!/usr/bin/env bash
# Installs SlateDB, Delta Lake and Lance into .tools/, then runs them beside deedstore.
# Needs deed, deed-emulator and deed-library-bench in build/release/bin.
#
# Usage: bench/peers/run.sh [OPTION...]; --help lists the options.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
source scripts/environment.sh

install_conda_tools # First, because it replaces all of .tools/.
install_conda_packages .tools/engines/clients "${CLIENT_PACKAGES[@]}"
install_conda_packages .tools/engines/lance "${LANCE_PACKAGES[@]}"
if ! cmp --silent bench/peers/package-lock.json .tools/slatedb/installed-lock.json; then
  mkdir -p .tools/slatedb
  cp bench/peers/package.json bench/peers/package-lock.json .tools/slatedb
  PATH=$PWD/.tools/engines/clients/bin:$PATH npm ci --prefix .tools/slatedb \
    --ignore-scripts --no-audit --no-fund --no-update-notifier
  cp bench/peers/package-lock.json .tools/slatedb/installed-lock.json
fi
exec "$PYTHON" bench/peers/compare_peers.py "$@"
