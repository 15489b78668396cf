#!/usr/bin/env bash
# Usage: scripts/gateway-overload-test.sh CORE DIVISOR [DEVNET_OPTION]... -- BENCH_OPTION...
# Leaves the first gateway 1/DIVISOR of that core, which nothing else should use, and runs `zinvault bench` without retries.
# Prints the counts, each phase, and where the time went.
set -euo pipefail

# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
core=$1 divisor=$2
split_options "${@:3}"
start_devnet "${devnet_options[@]}"
taskset --all-tasks --cpu-list --pid "$core" "$(jq '.gateways[0].pid' "$directory/cluster.json")" >/dev/null

"$ZINVAULT" bench --json --cluster "$directory/cluster.json" --samples "$directory/samples.json" --max-retries 0 \
    "${bench_options[@]}" >"$directory/report.json" &
bench_pid=$!
for ((index = 1; index < divisor; index++)); do
    # shellcheck disable=SC2016 # The inner shell expands its argument.
    taskset --cpu-list "$core" sh -c 'while kill -0 "$0" 2>/dev/null; do :; done' "$bench_pid" &
done
wait "$bench_pid" || true
jq -c '{uploads, receipts, refused, violations, refusal_p99_s, gateway_cpu_cores, gateway_max_memory_mib},
    (.phases[] | {rate, saved_per_minute, receipt_p50_s, receipt_p99_s})' "$directory/report.json"
"$ZINVAULT" bench --merge "$directory/samples.json"
