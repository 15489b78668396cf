#!/usr/bin/env bash
# Usage: scripts/bandwidth-test.sh BYTES_PER_SECOND NODE_COUNT [DEVNET_OPTION]... -- [BENCH_OPTION]...
# Limits the first NODE_COUNT nodes in both directions, and runs `zinvault bench`. Prints what the kernel has counted
# on the sockets of the first node, as the mean and as the highest rate in five seconds, and then the load's figures.
set -euo pipefail

# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
limit=$1 node_count=$2
split_options "${@:3}"
start_devnet "${devnet_options[@]}"
cluster_path=$directory/cluster.json
kill "$devnet_pid"
wait "$devnet_pid"
jq -r ".nodes[:$node_count][].config" "$cluster_path" | while read -r config_path; do
    printf '[bandwidth]\nsend_bytes_per_second = %d\nreceive_bytes_per_second = %d\n' "$limit" "$limit" >>"$config_path"
done
resume_devnet "$directory"

"$ZINVAULT" bench --json --cluster "$cluster_path" "${bench_options[@]}" >"$directory/report.json" &
bench_pid=$!
pid=$(jq '.nodes[0].pid' "$cluster_path")
while kill -0 "$bench_pid" 2>/dev/null; do
    ss -tinpHO | grep "pid=$pid," || true
    echo "time $EPOCHREALTIME"
    sleep 0.5
done | awk '
    function read_field(name) { return match($0, name ":[0-9]+") ? substr($0, RSTART + length(name) + 1) + 0 : 0 }
    function add_bytes(direction, count) {
        if (count > last[direction, $4, $5]) total[direction] += count - last[direction, $4, $5]
        last[direction, $4, $5] = count
    }
    $1 != "time" { add_bytes("sent", read_field("bytes_acked")); add_bytes("received", read_field("bytes_received")) }
    $1 == "time" { times[++count] = $2; for (direction in total) sums[direction, count] = total[direction] }
    END {
        for (direction in total) {
            peak = 0
            for (end = first = 1; end <= count; end++) {
                while (times[end] - times[first + 1] >= 5 && first < end) first++
                if (times[end] - times[first] < 5) continue
                rate = (sums[direction, end] - sums[direction, first]) / (times[end] - times[first])
                if (rate > peak) peak = rate
            }
            mean = (sums[direction, count] - sums[direction, 1]) / (times[count] - times[1])
            printf "{\"direction\":\"%s\",\"mean_bytes_per_second\":%d,\"peak_bytes_per_second\":%d}\n", direction, mean, peak
        }
    }'
wait "$bench_pid"
jq -c '{uploads, refused, violations, receipt_p50_s, receipt_p99_s, receipt_max_s, reads, read_errors, closed_volumes}' \
    "$directory/report.json"
