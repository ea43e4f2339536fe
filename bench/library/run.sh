#!/usr/bin/env bash
# Runs cases of deed-library-bench, one after another, on a new in-memory emulator.
#
# Usage: bench/library/run.sh LATENCY_MODEL 'CASE [OPTION...]'...
set -euo pipefail
bin_directory=$(dirname "${BASH_SOURCE[0]}")/../../build/release/bin

exec {emulator_output}< <(exec "$bin_directory/deed-emulator" --listen 127.0.0.1:0 --latency "$1")
emulator_pid=$!
trap 'kill "$emulator_pid"' EXIT
read -r -u "$emulator_output" ready_line

export AWS_ENDPOINT_URL AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
AWS_ENDPOINT_URL=$(cut -d '"' -f 4 <<<"$ready_line")
export DEED_POOL=s3://deed/pool AWS_ACCESS_KEY_ID=deed-access-key AWS_SECRET_ACCESS_KEY=deed-secret-key
for case_line in "${@:2}"; do
  read -r -a arguments <<<"$case_line"
  "$bin_directory/deed-library-bench" "${arguments[@]}"
done
