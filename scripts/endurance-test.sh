#!/usr/bin/env bash
# Usage: scripts/endurance-test.sh MINUTES UPLOADS_PER_MINUTE [DEVNET_OPTION]... -- [BENCH_OPTION]...
# Runs `zinvault bench` at a constant rate. Prints a table with the latency of each minute and the anonymous memory at
# its end, and then one JSON object with the figures of the whole run.
set -euo pipefail

# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
minute_count=$1 rate=$2
split_options "${@:3}"
start_devnet "${devnet_options[@]}"
cluster_path=$directory/cluster.json

# Prints the median and the maximum of RssAnon, in MiB, of the processes in the list $1 of cluster.json.
measure_memory() {
    jq -r ".$1[] | \"/proc/\(.pid)/status\"" "$cluster_path" | xargs cat |
        awk '/^RssAnon/ { print int($2 / 1024) }' | jq -rs 'sort | "\(.[length / 2 | floor]) \(max)"'
}

phases=$(jq -rn "[range($minute_count) | \"$rate:60\"] | join(\",\")")
start_s=$((EPOCHSECONDS + 5))
"$ZINVAULT" bench --json --cluster "$cluster_path" --phases "$phases" --start-at "$start_s" "${bench_options[@]}" \
    >"$directory/report.json" &
bench_pid=$!
for ((minute = 1; minute <= minute_count; minute++)); do
    until ((EPOCHSECONDS >= start_s + 60 * minute)); do sleep 0.5; done
    echo "$(measure_memory nodes) $(measure_memory gateways)"
done >"$directory/memory.txt"
url=$(jq -r '.nodes[0].url' "$cluster_path")
gossiped_batch_count=$(curl -sSf "$url/metrics" | awk '/^zinvault_gossiped_batches_total/ { print $2 }')
exit_code=0
wait "$bench_pid" || exit_code=$?

echo "minute p50_s p99_s max_s block_interval_s node_median_mib node_max_mib gateway_median_mib gateway_max_mib"
jq -rs 'last | (.phases // [.]) | to_entries[]
    | [.key + 1, (.value | .receipt_p50_s, .receipt_p99_s, .receipt_max_s, .block_interval_mean_s)] | join(" ")' \
    "$directory/report.json" | paste -d ' ' - "$directory/memory.txt"
jq -cs --argjson gossiped_batches "${gossiped_batch_count:-null}" 'last | {
    uploads, receipts, refused, violations, receipt_p50_s, receipt_p99_s, receipt_max_s, last_uploads_p99_s,
    reorged_height_fraction, node_mean_cpu_cores, node_mean_sent_mbit_s, batches_per_second, $gossiped_batches
}' "$directory/report.json"
exit "$exit_code"
