#!/usr/bin/env bash
# Usage: scripts/load-test.sh [DEVNET_OPTION]... -- BENCH_OPTION...
# Runs `zinvault bench` against a new local network, and prints its report.
set -euo pipefail

devnet_options=()
while [[ ${1:?expected -- and the options of zinvault bench} != -- ]]; do
    devnet_options+=("$1")
    shift
done
shift

# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
start_devnet "${devnet_options[@]}"
"$ZINVAULT" bench --cluster "$directory/cluster.json" "$@"
