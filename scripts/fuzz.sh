#!/usr/bin/env bash
# Usage: scripts/fuzz.sh SECONDS [TARGET...]
# Runs each fuzz target for SECONDS on one core, and stops at the first failure. See docs/internals/fuzzing.md.
set -euo pipefail
cd "$(dirname "$0")/.."

duration_s=${1:?usage: $0 SECONDS [TARGET...]}
shift
(($# > 0)) || set -- decode peer verify ledger engine store
# The product's dependencies keep their pinned versions.
cp Cargo.lock fuzz/Cargo.lock
for target in "$@"; do
    export ZINVAULT_FUZZ_TARGET=$target ZINVAULT_FUZZ_CORPUS=$PWD/fuzz/corpus/$target
    mkdir -p "$ZINVAULT_FUZZ_CORPUS"
    cargo fuzz run --sanitizer "${SANITIZER:-none}" --codegen-units 4 zinvault-fuzz "$ZINVAULT_FUZZ_CORPUS" -- \
        -max_total_time="$duration_s" -timeout=20 -print_final_stats=1
done
