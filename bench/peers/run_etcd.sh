#!/usr/bin/env bash
# Installs etcd and Go into build/etcd/, builds the node of rival/, and runs it beside deedstore.
# Needs deed and deed-emulator in build/release/bin.
#
# Usage: bench/peers/run_etcd.sh [OPTION...]; --help lists the options.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
source scripts/environment.sh

# The rival needs the unencrypted HTTP/2 of Go 1.24, and Debian 12 has Go 1.19.
install_conda_packages build/etcd etcd=3.4.16 go-nocgo=1.26.3
export PATH=$PWD/build/etcd/bin:$PATH
GOTOOLCHAIN=local GOCACHE=$PWD/build/etcd/cache CGO_ENABLED=0 \
  go build -C bench/peers/rival -buildvcs=false -o "$PWD/build/etcd/bin/rival" .
exec "$PYTHON" bench/peers/compare_etcd.py "$@"
