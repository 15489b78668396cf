#!/usr/bin/env bash
# Usage: scripts/measure-client.sh [FILE_COUNT] [LARGE_FILE_MIB] [DEVNET_OPTION]...
# Prints the time and peak memory of the client commands, and the gateway's read speed, on a new local network.
# Needs curl, jq and GNU time.
set -euo pipefail

file_count=${1:-10000}
large_file_mib=${2:-1024}
# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
start_devnet "${@:3}"
ZINVAULT=$(realpath "$(command -v "$ZINVAULT")")
cd "$directory"
gateway_url=$(jq -r '.gateways[0].url' cluster.json)

# Runs the client command in the arguments after the label. Its JSON output goes to result.json.
measure_command() {
    command time -o time.txt -f "$1: %e s, CPU %U + %S s, peak memory %M KiB" \
        "$ZINVAULT" "${@:2}" --config clients/0/client.toml --json >result.json 2>command.log ||
        { tail command.log >&2 && exit 1; }
    cat time.txt
}

# Reads $file_id through the gateway 1,000 times on one connection.
measure_read_latency() {
    curl -sSf --fail-early -o /dev/null -w '%{time_total}\n' "$gateway_url/v1/files/$file_id?[1-1000]" | sort -n |
        awk -v label="$1" '{ ms[NR] = 1000 * $1 } END { print label ": p50 " ms[500] ", p99 " ms[990] ", max " ms[NR] " ms" }'
}

head -c 280000 /dev/urandom >small
measure_command "put of 280 KB" put small
file_id=$(jq -r .file_id result.json)
holder_id=$(jq -r '.replicas[0].operator_id' "$(jq -r .receipt_path result.json)")
measure_command "get of 280 KB" get "$file_id" --output copy
cmp small copy
measure_read_latency "gateway read of 280 KB"
holder_pid=$(jq --arg id "$holder_id" '.nodes[] | select(.operator_id == $id) | .pid' cluster.json)
kill -STOP "$holder_pid"
measure_read_latency "the same with a frozen holder"
kill -CONT "$holder_pid"

head -c "${large_file_mib}M" /dev/urandom >large
measure_command "put of $large_file_mib MiB" put large
file_id=$(jq -r .file_id result.json)
measure_command "get of $large_file_mib MiB" get "$file_id" --output copy
cmp large copy
rm large copy
curl -sSf -o /dev/null -w "gateway read of $large_file_mib MiB: %{speed_download} bytes/s\n" "$gateway_url/v1/files/$file_id"
jq '.nodes[].pid, .gateways[].pid' cluster.json | xargs -I '{}' grep VmHWM '/proc/{}/status' | sort -nk2 |
    awk 'END { print "highest peak memory of a node or gateway so far: " $2 " KiB" }'

mkdir tree
head -c "$((file_count * 2048))" /dev/urandom | split -b 2048 -a 6 - tree/
measure_command "quote of $file_count files of 2 KiB" put tree --dry-run
measure_command "put of those files" put tree
measure_command "the same put again" put tree
measure_command "restore of those files" restore --output restored --receipt-dir restored-receipts
diff -r tree restored/tree
