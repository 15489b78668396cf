# shellcheck shell=bash
# Shared by the other scripts. ZINVAULT names the binary; by default it is built from this checkout.

if [[ -z ${ZINVAULT:-} ]]; then
    repository=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
    cargo build --release --manifest-path "$repository/Cargo.toml" -p zinvault
    ZINVAULT=${CARGO_TARGET_DIR:-$repository/target}/release/zinvault
fi

# The local network is reached directly, whatever proxy the environment names.
export no_proxy=127.0.0.1,${no_proxy:-${NO_PROXY:-}}
export NO_PROXY=$no_proxy

# Runs `zinvault devnet` until exit on the $directory in the first argument, with the options that follow.
resume_devnet() {
    directory=$1
    rm -f "$directory/cluster.json"
    "$ZINVAULT" devnet --data-dir "$@" >&2 &
    devnet_pid=$!
    trap 'kill "$devnet_pid" 2>/dev/null && wait "$devnet_pid"; rm -rf "${temporary_directory:-}"' EXIT
    until [[ -e $directory/cluster.json ]]; do
        kill -0 "$devnet_pid" 2>/dev/null || exit 1
        sleep 0.2
    done
}

# The same in a new $directory, which is removed on exit.
start_devnet() {
    temporary_directory=$(mktemp -d)
    resume_devnet "$temporary_directory" "$@"
}

# Sets $devnet_options to the arguments before `--`, and $bench_options to those after it.
split_options() {
    devnet_options=()
    while (($#)) && [[ $1 != -- ]]; do
        devnet_options+=("$1")
        shift
    done
    # shellcheck disable=SC2034 # The calling script uses it.
    bench_options=("${@:2}")
}
