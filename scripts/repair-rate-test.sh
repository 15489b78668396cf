#!/usr/bin/env bash
# Usage: scripts/repair-rate-test.sh FILL_RATE:SECONDS LOAD_RATE:SECONDS [DEVNET_OPTION]...
# Measures how fast the survivors seal the repair of a tenth of the operators. It fills a local network with files of
# 5 MB, waits until parity covers no further volumes, and kills the operators 10 s into a lighter load.
# Prints the report of `zinvault bench`, whose `repair_rate` is the result.
set -euo pipefail

# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
start_devnet "${@:3}"
cluster_path=$directory/cluster.json

"$ZINVAULT" bench --json --cluster "$cluster_path" --phases "$1" --mean-size 5000000 --read-ratio 0 >&2
status_url=$(jq -r '.nodes[0].url' "$cluster_path")/v1/status covered_count=0 previous_count=0
while ((covered_count == 0 || covered_count > previous_count)); do
    sleep 60
    previous_count=$covered_count
    covered_count=$(curl -sf "$status_url" | jq '.volumes_by_protection.parity')
done
"$ZINVAULT" bench --json --cluster "$cluster_path" --phases "$2" --mean-size 280000 --fault kill --fault-after 10
