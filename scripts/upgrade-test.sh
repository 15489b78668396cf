#!/usr/bin/env bash
# Usage: scripts/upgrade-test.sh OLD_BINARY NEW_BINARY [DEVNET_OPTION]...
# Fills a local network with OLD_BINARY, stops it with uploads pending, and resumes it with NEW_BINARY.
# Every block, file, receipt, checkpoint, manifest and key must still work. Needs curl and jq.
set -euo pipefail

old_binary=$(realpath -e "${1:?expected OLD_BINARY}")
new_binary=$(realpath -e "${2:?expected NEW_BINARY}")
ZINVAULT=$old_binary
# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
set -E
trap 'echo "The upgrade test failed in line $LINENO: $BASH_COMMAND" >&2' ERR

run_client() {
    ZINVAULT_LOG=warn "$ZINVAULT" "$@" --config clients/0/client.toml --json
}

# Sends a request for the path $1 to the gateway as the second client, with the curl options that follow.
call_gateway() {
    curl -sS --fail-with-body -H "Authorization: Bearer $(jq -r '.clients[1].token' cluster.json)" \
        "$(jq -r '.gateways[0].url' cluster.json)$1" "${@:2}"
}

# Prints the answer of the node with index $1 for the path $2.
call_node() {
    curl -sS --fail-with-body "$(jq -r ".nodes[$1].url" cluster.json)$2"
}

# Uploads $1 new files without waiting for their receipts, and keeps each as pending/FILE_ID.
start_uploads() {
    for index in $(seq "$1"); do
        head -c "$((index * index * 20000))" /dev/urandom >upload
        file_id=$(call_gateway "/v1/files?wait=false" --data-binary @upload | jq -er .file_id)
        mv upload "pending/$file_id"
    done
}

store_files() {
    mkdir -p tree/small pending
    head -c 1000000 /dev/urandom | split -b 2000 -a 3 - tree/small/
    for size in 0 1 1023 1024 1025 280000 40000000; do
        head -c "$size" /dev/urandom >"tree/size $size"
    done
    run_client put tree >put.json
    run_client export-receipt "$(jq -rs '.[0].receipt_path' put.json)" --output standalone.json >/dev/null
    run_client checkpoint --output checkpoint.json >/dev/null
    run_client ls >listing.json
    run_client balance >balance.json
    finalized_height=$(call_node 0 /v1/status | jq -e .finalized_height)
    finalized_hash=$(call_node 0 "/v1/blocks/$finalized_height" | jq -e .hash)
    gateway_balance=$(call_gateway /v1/account | jq -e .balance)
}

# Leaves uploads in three stages: recorded, staged on their holders, and only in the gateway's spool.
stop_with_pending_uploads() {
    start_uploads 10
    sleep "$(jq '2 * .block_interval_ms / 1000' cluster.json)"
    start_uploads 10
    jq '.nodes[].pid' cluster.json | xargs kill -KILL
    start_uploads 10
    kill "$devnet_pid"
    wait "$devnet_pid"
}

check_ledgers() {
    for index in $(jq '.nodes[].index' cluster.json); do
        [[ $(call_node "$index" "/v1/blocks/$finalized_height" | jq .hash) == "$finalized_hash" ]]
    done
    echo "Every node has block $finalized_height with its old hash."
}

check_pending_uploads() {
    for path in pending/*; do
        call_gateway "/v1/files/${path#*/}/receipt?wait_ms=600000" >receipt.json
        "$new_binary" verify receipt.json --genesis genesis.json --file "$path" >/dev/null
        "$old_binary" verify receipt.json --genesis genesis.json --file "$path" >/dev/null
        call_gateway "/v1/files/${path#*/}" | cmp - "$path"
        gateway_balance=$((gateway_balance - $(jq .price receipt.json)))
    done
    [[ $(call_gateway /v1/account | jq .balance) == "$gateway_balance" ]]
    echo "Every pending upload is paid once, and has a receipt that both binaries verify."
}

check_receipts() {
    jq -r '"\(.receipt_path)\t\(.path)"' put.json | while IFS=$'\t' read -r receipt_path path; do
        "$ZINVAULT" verify "$receipt_path" --genesis genesis.json --file "$path" >/dev/null
    done
    "$ZINVAULT" verify standalone.json --genesis genesis.json --checkpoint checkpoint.json >/dev/null
    echo "All $(wc -l <put.json) receipts verify, and the checkpoint opens."
}

check_files() {
    run_client ls | cmp - listing.json
    run_client restore --output restored --receipt-dir restored-receipts >/dev/null
    diff -r tree restored/tree
    for file_id in $(jq -r 'select(.size > 2000) | .file_id' put.json); do
        run_client audit "$file_id" >/dev/null
        run_client history "$file_id" >/dev/null
    done
    run_client put tree --receipt-dir new-receipts >/dev/null
    [[ $(run_client balance | jq .balance) == "$(jq .balance balance.json)" ]]
    echo "The manifest restores the tree, the sealed copies pass audits, and storing it again costs nothing."

    echo "written after the upgrade" >tree/new
    run_client put tree >/dev/null
    [[ $(run_client ls --manifests | wc -l) == 2 ]]
    echo "The old keys store a new file and a second manifest."
}

# A node fetches unreadable data again from its peers, which would hide a format change from the other checks.
check_logs() {
    if jq -r '.nodes[].log, .gateways[].log' cluster.json | xargs -d '\n' grep -iE 'corrupt|damaged|ignoring the snapshot|panicked'; then
        return 1
    fi
    echo "No process reports damaged data."
}

start_devnet "${@:3}"
cd "$directory"
store_files
stop_with_pending_uploads
ZINVAULT=$new_binary
resume_devnet "$directory"
check_ledgers
check_pending_uploads
check_receipts
check_files
check_logs
