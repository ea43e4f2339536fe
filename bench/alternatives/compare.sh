#!/usr/bin/env bash
# Runs deedstore and the object-per-file design on one emulator, healthy and in a brownout.
# Needs curl and jq. Usage: bench/alternatives/compare.sh [DURATION_S]
set -euo pipefail
root=$(dirname "${BASH_SOURCE[0]}")/../..
PATH=$root/build/release/bin:$PATH
duration_s=${1:-30}
directory=$(mktemp -d)
trap 'deed cluster down --dir "$directory" >/dev/null; rm -r "$directory"' EXIT

deed cluster up --nodes 8 --in-memory --dir "$directory" >/dev/null
mapfile -t variables < <(jq -r '.env | to_entries[] | "\(.key)=\(.value)"' "$directory/cluster.json")
export "${variables[@]}"
echo '{}' >"$directory/healthy.json"

for faults in "$directory/healthy.json" "$root/bench/fleet/brownout.json"; do
  echo "$(basename "$faults" .json): deedstore; object per file; object per file with naive retries"
  deed bench --dir "$directory" --duration "$duration_s" --faults "$faults" --verify-parts 100 \
    --workload "$root/bench/workloads/publish_only.json" --json |
    jq -c '{publish_p50_ms, publish_p99_ms, store_requests_per_part, dollars_per_million_parts,
            violation_count, unresolved_count}'
  curl -fsS -o /dev/null -T "$faults" "$AWS_ENDPOINT_URL/_emulator/faults"
  DEED_POOL=s3://deed/proven deed-object-per-file --duration "$duration_s"
  DEED_POOL=s3://deed/naive deed-object-per-file --duration "$duration_s" --naive
done
