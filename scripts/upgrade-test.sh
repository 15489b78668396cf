#!/usr/bin/env bash
# Usage: scripts/upgrade-test.sh
# Builds each earlier release from the git history, and runs the upgrade tests that apply to it.
set -euo pipefail
cd "$(dirname "$0")/.."

# Takes the commit of a release, and then options for the tests.
test_release() {
    local directory=$PWD/target/releases/$1
    if [[ ! -e $directory/target/release/zinvault ]]; then
        mkdir -p "$directory"
        git archive "$1" | tar -x -C "$directory"
        cargo build --locked --release --manifest-path "$directory/Cargo.toml" --target-dir "$directory/target" -p zinvault
    fi
    ZINVAULT_OLD_BINARY=$directory/target/release/zinvault \
        cargo test --release --workspace --test cluster -- --ignored --nocapture upgrade:: "${@:2}"
}

test_release 223d6c2 --skip version_2 --skip one_process_at_a_time
test_release 09a35f1 --skip version_1
test_release 0e3fdce --skip version_1 --skip version_2
