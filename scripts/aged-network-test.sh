#!/usr/bin/env bash
# Usage: scripts/aged-network-test.sh [ARCHIVE_OPTION]... -- [DEVNET_OPTION]... -- BENCH_OPTION...
# Starts a local network with a generated archive, or a young one if there is no ARCHIVE_OPTION, and prints the report
# of `zinvault bench`. The archive's options are those of `cargo bench -p zinvault --bench aged_network`, and
# AGED_NETWORK may name that program.
set -euo pipefail

# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
split_options "$@"
archive_options=("${devnet_options[@]}")
split_options "${bench_options[@]}"

generate_archive() {
    if [[ -n ${AGED_NETWORK:-} ]]; then
        "$AGED_NETWORK" "$@"
    else
        cargo bench --manifest-path "$(dirname "$0")/../Cargo.toml" -p zinvault --bench aged_network -- "$@"
    fi
}

temporary_directory=$(mktemp -d)
trap 'rm -rf "$temporary_directory"' EXIT
"$ZINVAULT" devnet --data-dir "$temporary_directory" --create-only "${devnet_options[@]}" >&2
((${#archive_options[@]} == 0)) || generate_archive --data-dir "$temporary_directory" "${archive_options[@]}" >&2
resume_devnet "$temporary_directory"
"$ZINVAULT" bench --cluster "$directory/cluster.json" "${bench_options[@]}"
