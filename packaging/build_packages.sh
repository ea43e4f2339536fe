#!/usr/bin/env bash
# Usage: build_packages.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
# Writes the Debian package and the tarball of a finished build, and the wheel of the Python client.
set -euo pipefail
umask 022
build_directory=$1 output_directory=$2
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT

cpack --config "$build_directory/CPackConfig.cmake" -B "$work_directory"

# setuptools writes into the source directory, so it gets a copy.
cp -r "$(dirname "${BASH_SOURCE[0]}")/../clients/python" "$work_directory/python"
/usr/bin/python3 -m pip wheel --quiet --no-index --no-build-isolation \
  --wheel-dir "$work_directory" "$work_directory/python"

mkdir -p "$output_directory"
mv "$work_directory"/*.deb "$work_directory"/*.whl "$output_directory"
"$(dirname "${BASH_SOURCE[0]}")/build_tarball.sh" "$build_directory" "$output_directory"
