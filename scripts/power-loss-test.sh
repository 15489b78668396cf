#!/usr/bin/env bash
# Usage: scripts/power-loss-test.sh load|check NETWORK_DIRECTORY RECORD_DIRECTORY [DEVNET_OPTION]...
# `load` uploads until the disk of NETWORK_DIRECTORY loses power. `check` then resumes the network, and checks that
# every accepted upload is saved and readable and that no receipt has changed. RECORD_DIRECTORY must be on another disk.
# Needs curl and jq.
set -euo pipefail

phase=${1:?expected load or check}
# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
records=${3:?expected NETWORK_DIRECTORY and RECORD_DIRECTORY}
mkdir -p "$records"/{accepted,receipts}
resume_devnet "$2" "${@:4}"
url=$(jq -r '.gateways[0].url' "$directory/cluster.json")/v1/files
token=$(jq -r '.clients[0].token' "$directory/cluster.json")

send_uploads() {
    local file=$records/upload-$1 file_id
    while head -c "$((16 + 2 * RANDOM))" /dev/urandom >"$file"; do
        file_id=$(curl -fsS --oauth2-bearer "$token" --data-binary "@$file" "$url?wait=false" | jq -r .file_id)
        mv "$file" "$records/accepted/$file_id"
        curl -fs -o "$records/receipts/$file_id" "$url/$file_id/receipt?wait_ms=50000" &
        sleep 0.1
    done
}

check_file() {
    local file_id=$1 receipt=$records/current-$1 earlier_hash
    curl -fsS --retry 5 -o "$receipt" "$url/$file_id/receipt?wait_ms=50000"
    "$ZINVAULT" verify "$receipt" --genesis "$directory/genesis.json" --file "$records/accepted/$file_id" >/dev/null
    curl -fsS "$url/$file_id" | cmp - "$records/accepted/$file_id"
    if earlier_hash=$(jq -er .block_hash "$records/receipts/$file_id" 2>/dev/null) && [[ -n $earlier_hash ]]; then
        [[ $(jq -r .block_hash "$receipt") == "$earlier_hash" ]]
        echo "kept their receipt"
    else
        echo "got their receipt after the power loss"
    fi
}

if [[ $phase == load ]]; then
    for index in {1..8}; do send_uploads "$index" & done
    wait -n
else
    export -f check_file
    export ZINVAULT directory records url
    # shellcheck disable=SC2016 # The inner shell expands $0.
    find "$records/accepted" -type f -printf '%f\0' | xargs -0 -n 1 -P 8 bash -euo pipefail -c 'check_file "$0"' |
        sort | uniq -c
fi
