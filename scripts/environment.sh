# shellcheck shell=bash disable=SC2034
# The dependencies of ./run, and the resources of this machine. Sourced from the repository root.

# Debian's Python modules are installed only for Debian's interpreter.
readonly PYTHON=/usr/bin/python3

readonly BUILD_PACKAGES=(
  ca-certificates ccache clang-19 cmake libclang-rt-19-dev lld-19 llvm-19 ninja-build pkg-config
  protobuf-compiler python3
  libabsl-dev libarchive-dev libboost-url1.81-dev libboost1.81-dev libcli11-dev libfmt-dev
  libgmock-dev libgtest-dev libisal-dev libmimalloc-dev libprotobuf-dev libpugixml-dev
  libspdlog-dev libssl-dev libtomlplusplus-dev libzstd-dev nlohmann-json3-dev prometheus-cpp-dev
)
readonly PACKAGING_PACKAGES=(dpkg-dev file patchelf python3-pip python3-setuptools python3-wheel)
readonly TEST_PACKAGES=(
  awscli curl g++ gcc iproute2 jq nftables openssl python3-pytest python3-pytest-timeout
  python3-pytest-xdist openapi-specification procps python3-jsonschema python3-yaml spin
  "${PACKAGING_PACKAGES[@]}" git python3-venv systemd
)
readonly CEPH_PACKAGES=(ceph-mon ceph-osd radosgw)
readonly REPRODUCTION_PACKAGES=(libfaketime ntfs-3g)
readonly LINT_PACKAGES=(clang-format-19 clang-tidy-19 git mypy shellcheck)

# Debian 12 does not have these, so they come from conda-forge.
readonly CONDA_TOOLS=(minio-server=2025.01.20.14.49.07 ruff=0.16.9 seaweedfs=4.18)

# For tests/engines. These three sets need different versions of Python.
readonly CLIENT_PACKAGES=(python=3.11 deltalake=1.5.0 nodejs=22 pyarrow=25.0.0 rclone=1.73.3)
readonly AWS_CLI_PACKAGES=(awscli=2.36.47)
readonly LANCE_PACKAGES=(python=3.10 pylance=0.38.3)

# The extension uses DuckDB's C++ API, so it loads only into this version.
DUCKDB_VERSION=$(<extensions/duckdb/duckdb_version)
readonly DUCKDB_VERSION
readonly DUCKDB_PACKAGES=(python=3.12 nodejs=22 {duckdb-cli,python-duckdb}"=$DUCKDB_VERSION")

# Versions 0.2.0, 0.3.0, 0.4.0, 0.5.0 and 0.6.0, for tests/upgrade and tests/reproductions.
readonly PREVIOUS_RELEASE_COMMIT=0e5c958
readonly FORMAT_3_RELEASE_COMMIT=6958471
readonly LAST_RELEASE_COMMIT=e178afc
readonly FORMAT_4_RELEASE_COMMIT=5868c0e5
readonly FORMAT_5_RELEASE_COMMIT=455bc042

# The largest translation units need about this much under the sanitizers.
readonly MEMORY_MIB_PER_JOB=2048

export AWS_EC2_METADATA_DISABLED=true

print_step() {
  printf '\n==> %s\n' "$1"
}

exit_with_error() {
  printf 'error: %s\n' "$1" >&2
  exit 1
}

# Prints the available memory, within the limit of the container if there is one.
get_memory_mib() {
  local memory_mib limit_file limit_bytes
  memory_mib=$(awk '$1 == "MemAvailable:" { print int($2 / 1024) }' /proc/meminfo)
  for limit_file in /sys/fs/cgroup/memory.max /sys/fs/cgroup/memory/memory.limit_in_bytes; do
    limit_bytes=$(cat "$limit_file" 2>/dev/null || true)
    if [[ $limit_bytes =~ ^[0-9]+$ ]] && ((limit_bytes >> 20 < memory_mib)); then
      memory_mib=$((limit_bytes >> 20))
    fi
  done
  echo "$memory_mib"
}

# Usage: get_job_count MEMORY_MIB
get_job_count() {
  local job_count=$(($1 / MEMORY_MIB_PER_JOB)) core_count
  core_count=$(nproc)
  job_count=$((job_count > core_count ? core_count : job_count))
  job_count=${DEED_JOB_COUNT:-$((job_count > 0 ? job_count : 1))}
  if [[ ! $job_count =~ ^[1-9][0-9]*$ ]]; then
    exit_with_error "DEED_JOB_COUNT is \"$job_count\"; it must be a positive integer"
  fi
  echo "$job_count"
}

# Usage: install_debian_packages PACKAGE...
install_debian_packages() {
  local package missing_packages=() apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -q)
  if ! command -v dpkg-query >/dev/null; then
    exit_with_error "./run supports Debian 12. Elsewhere, install the equivalents of: $*"
  fi
  for package in "$@"; do
    if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
      missing_packages+=("$package")
    fi
  done
  if [[ ${#missing_packages[@]} -eq 0 ]]; then
    return
  fi
  if [[ $EUID -ne 0 ]]; then
    if ! command -v sudo >/dev/null; then
      exit_with_error "sudo is missing. As root, run: apt-get install ${missing_packages[*]}"
    fi
    apt_get=(sudo "${apt_get[@]}")
  fi
  print_step "Installing ${missing_packages[*]}"
  "${apt_get[@]}" update
  "${apt_get[@]}" install -y --no-install-recommends "${missing_packages[@]}"
}

# Usage: install_conda_packages DIRECTORY PACKAGE...; does nothing if these versions are there.
install_conda_packages() {
  local directory=$1 version_file=$1/installed-versions packages=("${@:2}")
  if [[ -f $version_file && $(<"$version_file") == "${packages[*]}" ]]; then
    return
  fi
  if ! command -v micromamba >/dev/null; then
    exit_with_error "micromamba is not on PATH, and Debian 12 has no package for it.
This command uses it to install programs from conda-forge into .tools/.
Download the single executable micromamba-linux-64 (or -aarch64) from the releases of
https://github.com/mamba-org/micromamba-releases, then run:
  sudo install micromamba-linux-64 /usr/local/bin/micromamba
\"./run build\", \"./run demo\" and \"./run test\" do not need it."
  fi
  print_step "Installing ${packages[*]} into $directory/"
  rm -rf "$directory"
  micromamba create --quiet --yes --prefix "$PWD/$directory" --override-channels \
    --channel conda-forge "${packages[@]}"
  echo "${packages[*]}" >"$version_file"
}

install_conda_tools() {
  install_conda_packages .tools "${CONDA_TOOLS[@]}"
}

# Installing Debian's package would start a Prometheus server, so this only unpacks one program.
install_promtool() {
  if [[ ! -x .tools/bin/promtool ]]; then
    print_step "Unpacking promtool into .tools/"
    mkdir -p .tools
    (cd .tools && apt-get -q download prometheus)
    dpkg-deb --fsys-tarfile .tools/prometheus_*.deb |
      tar --extract --directory .tools --strip-components 2 ./usr/bin/promtool
    rm .tools/prometheus_*.deb
  fi
}

install_table_formats() {
  install_conda_tools # First, because it replaces all of .tools/.
  install_conda_packages .tools/engines/clients "${CLIENT_PACKAGES[@]}"
  install_conda_packages .tools/engines/lance "${LANCE_PACKAGES[@]}"
}

# Usage: install_npm_packages SOURCE_DIRECTORY DIRECTORY; needs the npm of install_table_formats.
install_npm_packages() {
  local source_directory=$1 directory=$2
  if ! cmp --silent "$source_directory/package-lock.json" "$directory/installed-lock.json"; then
    print_step "Installing the npm packages of $source_directory into $directory/"
    mkdir -p "$directory"
    cp "$source_directory"/package{,-lock}.json "$directory"
    PATH=$PWD/.tools/engines/clients/bin:$PATH npm ci --prefix "$directory" \
      --ignore-scripts --no-audit --no-fund --no-update-notifier
    cp "$source_directory/package-lock.json" "$directory/installed-lock.json"
  fi
}

install_engines() {
  install_table_formats
  install_duckdb
  install_conda_packages .tools/engines/aws "${AWS_CLI_PACKAGES[@]}"
  install_npm_packages tests/engines .tools/engines/chdb
}

# Neither Debian nor conda-forge has this version's C++ headers. DuckDB's own npm package does.
install_duckdb() {
  local directory=.tools/duckdb
  install_conda_tools
  install_conda_packages "$directory" "${DUCKDB_PACKAGES[@]}"
  if [[ ! -d $directory/source ]]; then
    print_step "Unpacking the headers of DuckDB $DUCKDB_VERSION into $directory/"
    PATH=$PWD/$directory/bin:$PATH npm pack --silent --pack-destination "$directory" \
      "duckdb@$DUCKDB_VERSION"
    tar --extract --directory "$directory" --file "$directory/duckdb-$DUCKDB_VERSION.tgz" \
      package/src/duckdb
    mv "$directory/package/src/duckdb" "$directory/source"
  fi
}
