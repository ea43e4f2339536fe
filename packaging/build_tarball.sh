#!/usr/bin/env bash
# Usage: build_tarball.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
# Writes an archive of the programs and of every library that they load, except those of glibc.
set -euo pipefail
umask 022
build_directory=$1 output_directory=$2
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT

version=$(sed -n 's/^CMAKE_PROJECT_VERSION:STATIC=//p' "$build_directory/CMakeCache.txt")
name=deedstore-$version-linux-$(uname --machine)
root=$work_directory/$name
install -D --strip --target-directory "$root/bin" "$build_directory"/bin/deed{,-emulator}
install -D --mode 644 "$(dirname "${BASH_SOURCE[0]}")/../LICENSE" "$root/licenses/deedstore"

mapfile -t libraries < <(ldd "$root"/bin/* | awk '$2 == "=>" { print $3 }' | sort --unique)
for library in "${libraries[@]}"; do
  package=$(dpkg-query --search "*${library#/usr}" | cut --delimiter : --fields 1)
  if [[ $package != libc6 ]]; then
    install -D --mode 644 --target-directory "$root/lib" "$library"
    install --mode 644 "/usr/share/doc/$package/copyright" "$root/licenses/$package"
  fi
done
patchelf --set-rpath "\$ORIGIN/../lib" "$root"/bin/* "$root"/lib/*

tar --create --gzip --owner 0 --group 0 --file "$output_directory/$name.tar.gz" \
  --directory "$work_directory" "$name"
