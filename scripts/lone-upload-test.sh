#!/usr/bin/env bash
# Usage: scripts/lone-upload-test.sh COUNT IDLE_SECONDS [DEVNET_OPTION]... -- BENCH_OPTION...
# Runs the load of `zinvault bench`. Then, COUNT times, leaves the network idle for IDLE_SECONDS, replaces the first
# gateway by one with an empty data directory, and sends it one file of 280 KB as soon as it is ready.
# Prints one JSON object with the waits of the load's last uploads and of the lone ones.
set -euo pipefail

# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
upload_count=$1 idle_seconds=$2
split_options "${@:3}"
start_devnet "${devnet_options[@]}"
cluster_path=$directory/cluster.json
read -r gateway_pid url token < <(jq -r '"\(.gateways[0].pid) \(.gateways[0].url) \(.clients[0].token)"' "$cluster_path")
mapfile -t gateway_command < <(jq -r '.gateways[0].command[]' "$cluster_path")
trap 'kill "$gateway_pid" "$devnet_pid" 2>/dev/null; wait; rm -rf "$temporary_directory"' EXIT

"$ZINVAULT" bench --json --cluster "$cluster_path" "${bench_options[@]}" >"$directory/report.json"
for ((index = 0; index < upload_count; index++)); do
    kill "$gateway_pid"
    sleep "$idle_seconds"
    rm -r "$directory/gateways/0/data"
    head -c 280000 /dev/urandom >"$directory/file"
    "${gateway_command[@]}" >>"$directory/gateway.log" 2>&1 &
    gateway_pid=$!
    until curl -sf -o /dev/null "$url/readyz"; do
        kill -0 "$gateway_pid"
        sleep 0.05
    done
    curl -sSf -H "Authorization: Bearer $token" --data-binary "@$directory/file" -o "$directory/receipt.json" \
        -w '%{time_total}\n' "$url/v1/files?wait_ms=60000" >>"$directory/waits.txt"
    curl -sSf --data-binary "@$directory/receipt.json" "$url/v1/receipts/verify" | jq -e .valid >/dev/null
done
jq -cs --slurpfile lone_upload_s "$directory/waits.txt" \
    'last | {uploads, refused, violations, receipt_p50_s, receipt_p99_s, last_uploads_p99_s, $lone_upload_s}' \
    "$directory/report.json"
