#!/usr/bin/env bash
# Usage: scripts/power-loss-test.sh load|check NETWORK_DIRECTORY RECORD_DIRECTORY [DEVNET_OPTION]...
#            [-- BENCH_OPTION...]
# `load` uploads until the disk of NETWORK_DIRECTORY loses power, by default with `-- --rate 2000 --duration 3600`.
# `check` then resumes the network, and checks that every accepted upload is saved and readable and that no receipt has
# changed. RECORD_DIRECTORY must be on another disk.
set -euo pipefail

record_file=${3:?expected load or check, NETWORK_DIRECTORY and RECORD_DIRECTORY}/uploads.jsonl
phase=$1
network_directory=$2
if [[ $phase != load && $phase != check ]]; then
    echo "the first argument is '$phase', expected load or check" >&2
    exit 2
fi
mkdir -p "$3"

# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
split_options "${@:4}"
if [[ $phase == load ]]; then
    ((${#bench_options[@]})) || bench_options=(--rate 2000 --duration 3600)
    bench_options+=(--record "$record_file")
else
    bench_options+=(--check-record "$record_file")
fi
SECONDS=0
resume_devnet "$network_directory" "${devnet_options[@]}"
echo "The network was ready after $SECONDS s." >&2
"$ZINVAULT" bench --cluster "$directory/cluster.json" "${bench_options[@]}"
