#!/usr/bin/env bash
# Usage: scripts/demo.sh [FILE [DEVNET_OPTION...]]
# Starts a local network, stores FILE (by default README.md), verifies its receipt, reads it back and stops the network.
set -euo pipefail

file=${1:-$(dirname "$0")/../README.md}
if [[ ! -f $file || ! -r $file ]]; then
    echo "error: $file is not a readable file" >&2
    exit 1
fi
file=$(realpath -- "$file")
# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
start_devnet "${@:2}"

config=$directory/clients/0/client.toml
result=$("$ZINVAULT" put "$file" --config "$config" --receipt-dir "$directory/receipts" --json)
file_id=$(sed -E 's/.*"file_id":"([^"]*)".*/\1/' <<<"$result")
receipt=$(sed -E 's/.*"receipt_path":"([^"]*)".*/\1/' <<<"$result")
"$ZINVAULT" verify "$receipt" --genesis "$directory/genesis.json" --file "$file"
"$ZINVAULT" get "$file_id" --config "$config" --output "$directory/copy"
cmp "$file" "$directory/copy"
echo "The file that was read back is identical to $file."
