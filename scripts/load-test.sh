#!/usr/bin/env bash
# Usage: scripts/load-test.sh [DEVNET_OPTION]... -- BENCH_OPTION...
# Runs `zinvault bench` against a new local network, and prints its report.
set -euo pipefail

# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
split_options "$@"
: "${bench_options[0]:?expected -- and the options of zinvault bench}"
start_devnet "${devnet_options[@]}"
"$ZINVAULT" bench --cluster "$directory/cluster.json" "${bench_options[@]}"
