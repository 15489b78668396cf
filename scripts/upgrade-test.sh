#!/usr/bin/env bash
# Usage: scripts/upgrade-test.sh [--build-only] [COMMIT]...
# Builds the given earlier releases, or all, from the git history, and runs the upgrade tests that apply to each.
set -euo pipefail
cd "$(dirname "$0")/.."
releases_directory=$PWD/target/releases

# Each release's commit, and the options that select its tests.
declare -A test_options=(
    [223d6c2]='upgrade::offline:: --skip version_2'
    [09a35f1]='upgrade::offline::'
    [0e3fdce]='upgrade::offline:: --skip version_2'
    [fe01e26]='upgrade::rolling::'
)

# The releases share a target directory, so that their dependencies are built once. A release that only writes data for
# the offline migration is built without optimizing its slowest crates.
build_release() {
    local source_directory=$releases_directory/source options=() crate
    if [[ ${test_options[$1]} == upgrade::offline::* ]]; then
        for crate in zinvault zinvault-{client,gateway,net,node}; do
            options+=(--config "profile.release.package.$crate.opt-level=0")
        done
    fi
    rm -rf "$source_directory"
    mkdir -p "$source_directory"
    git archive "$1" | tar -xm -C "$source_directory"
    cargo build --quiet --locked --release -p zinvault "${options[@]}" \
        --manifest-path "$source_directory/Cargo.toml" --target-dir "$releases_directory/target"
    cp "$releases_directory/target/release/zinvault" "$releases_directory/zinvault-$1"
}

is_build_only=false
[[ ${1-} != --build-only ]] || { is_build_only=true && shift; }
(($# > 0)) || set -- "${!test_options[@]}"
for commit in "$@"; do
    : "${test_options[$commit]:?is no release; expected one of ${!test_options[*]}}"
    [[ -e $releases_directory/zinvault-$commit ]] || build_release "$commit"
done
rm -rf "${releases_directory:?}"/{source,target}
! $is_build_only || exit 0

cargo test --quiet --locked --workspace --test cluster --no-run
pids=()
for commit in "$@"; do
    read -ra options <<<"${test_options[$commit]}"
    ZINVAULT_OLD_BINARY=$releases_directory/zinvault-$commit \
        cargo test --locked --workspace --test cluster -- --ignored "${options[@]}" 2>&1 |
        sed "s/^/$commit: /" &
    pids+=($!)
done
exit_status=0
for pid in "${pids[@]}"; do
    wait "$pid" || exit_status=1
done
exit "$exit_status"
