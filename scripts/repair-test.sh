#!/usr/bin/env bash
# Usage: scripts/repair-test.sh FILL_RATE:SECONDS LOAD_RATE:SECONDS SEALING_RATE [DEVNET_OPTION]...
# Times a repair that sealing limits. It fills a local network with files of 1 MB, and under a lighter load destroys
# the three holders and one standby of a file. The survivors' sealing threads then share one core, and each survivor
# declares SEALING_RATE. Prints the report of `zinvault bench`, and then that of reading every file again.
set -euo pipefail

# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
fill_phase=$1 load_phase=$2 sealing_rate=$3
start_devnet "${@:4}"
cluster_path=$directory/cluster.json
record_path=$directory/record.jsonl
gateway_url=$(jq -r '.gateways[0].url' "$cluster_path")

"$ZINVAULT" bench --json --cluster "$cluster_path" --phases "$fill_phase,$load_phase" --mean-size 1000000 \
    --measure-repair --record "$record_path" &
bench_pid=$!
sleep "${fill_phase#*:}"

# Parity must cover most volumes, because a standby replaces a holder without sealing.
until curl -s "$(jq -r '.nodes[0].url' "$cluster_path")/v1/status" |
    jq -ce '.volumes_by_protection | select(.parity >= 3 * .standbys)' >&2; do
    kill -0 "$bench_pid"
    sleep 2
done

# Of the volumes with standbys, selects the one whose holders have the most sampled files in common.
mapfile -t destroyed_ids < <(
    jq -r --arg url "$gateway_url" 'select(.block_hash) | "\($url)/v1/files/\(.file_id)/status"' "$record_path" |
        sed -n '0~10p' | xargs curl -s | jq -rs '
            group_by([.replicas[].operator_id] | sort) | sort_by(-length) | flatten | map(select(.standbys[0]))[0]
            | .replicas[].operator_id, .standbys[0].operator_id'
)
# shellcheck disable=SC2016 # The variable is jq's.
destroyed_filter='.nodes[] | select(.operator_id | IN($ARGS.positional[]))'

update_pids=()
while read -r operator_id config_path pid; do
    "$ZINVAULT" operator update "$operator_id" --sealing-rate "$sealing_rate" \
        --config "$(dirname "$config_path")/owner.toml" >/dev/null &
    update_pids+=($!)
    ps -L -o tid=,comm= -p "$pid" | awk '$2 == "sealing" { print $1 }' | xargs -n 1 taskset -pc 0 >/dev/null
done < <(jq -r '.nodes[] | "\(.operator_id) \(.config) \(.pid)"' "$cluster_path")
wait "${update_pids[@]}"

jq -r "$destroyed_filter | .pid" "$cluster_path" --args "${destroyed_ids[@]}" | xargs kill -KILL
jq -r "$destroyed_filter | .replica_dir" "$cluster_path" --args "${destroyed_ids[@]}" | xargs du -sch >&2
jq -r "$destroyed_filter | .data_dir" "$cluster_path" --args "${destroyed_ids[@]}" | xargs rm -rf
wait "$bench_pid"
"$ZINVAULT" bench --json --cluster "$cluster_path" --check-record "$record_path"
