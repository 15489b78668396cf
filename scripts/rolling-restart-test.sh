#!/usr/bin/env bash
# Usage: scripts/rolling-restart-test.sh DOWN_SECONDS announced|unannounced [DEVNET_OPTION]... -- [BENCH_OPTION]...
# Under the load of `zinvault bench`, stops every node in turn with SIGTERM and starts it again after DOWN_SECONDS,
# with or without `zinvault operator maintenance`. Prints one JSON object: the load's figures, and the ledger's records
# that mean repeated work. The load must outlast the restarts.
set -euo pipefail

# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
down_seconds=$1 mode=$2
split_options "${@:3}"
start_devnet "${devnet_options[@]}"
cluster_path=$directory/cluster.json
node_pids=()
trap 'kill "${node_pids[@]}" "$devnet_pid" 2>/dev/null; wait; rm -rf "$temporary_directory"' EXIT

"$ZINVAULT" bench --json --cluster "$cluster_path" "${bench_options[@]}" >"$directory/report.json" &
bench_pid=$!
sleep 10
start_s=$SECONDS
while read -r config_path pid url; do
    if [[ $mode == announced ]]; then
        "$ZINVAULT" operator maintenance --for 10m --config "$(dirname "$config_path")/owner.toml" >&2
    fi
    kill "$pid"
    while curl -s -o /dev/null "$url/healthz"; do sleep 0.1; done
    sleep "$down_seconds"
    "$ZINVAULT" node --config "$config_path" 2>>"$(dirname "$config_path")/node.log" &
    node_pids+=($!)
    until curl -sf -o /dev/null "$url/readyz"; do
        kill -0 "${node_pids[-1]}"
        sleep 0.1
    done
done < <(jq -r '.nodes[] | "\(.config) \(.pid) \(.url)"' "$cluster_path")
restart_s=$((SECONDS - start_s))
kill -0 "$bench_pid" || echo "the load has ended before the last restart" >&2
wait "$bench_pid"

url=$(jq -r '.nodes[0].url' "$cluster_path")
curl -s "$url/v1/blocks/[1-$(curl -s "$url/v1/status" | jq .finalized_height)]" | jq -c '.records[].type' |
    jq -cs --argjson restart_s "$restart_s" --slurpfile reports "$directory/report.json" '
        . as $types | ($reports[-1] | {uploads, refused, violations, receipt_p50_s, receipt_p99_s, receipt_max_s})
        + {$restart_s}
        + (["repair_assigned", "standby_changed", "deals_released", "operator_suspended"]
            | map(. as $type | {(.): ($types | map(select(. == $type)) | length)}) | add)'
