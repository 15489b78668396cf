#!/usr/bin/env bash
# Usage: scripts/measure-reads.sh MEASUREMENT... [-- DEVNET_OPTION...]
# Runs read benchmarks on a new local network, and prints one JSON object for each. They compare every byte.
#   latency   first and repeated reads of 32 KB, HEAD, 304, and a paused holder
#   popular   one file of 32 KB, and Zipf reads of 10,000, from the gateway and from nginx
#   overload  uploads alone, and beside far more reads than the gateway can serve
#   s3        Zipf reads of 10,000 objects of 8 KB, from the gateway and from SeaweedFS (`weed`, if it is on the PATH)
#   restore   10,000 files of 32 KB
#   large     one file of 1 GiB, by `get` and through the gateway
#   slow      `restore` and `get` on downlinks of 1 to 50 Mbit/s
# ZINVAULT names the program that the network and the client commands run, and BENCH the one with `bench-reads`.
# All data lies below TMPDIR. With OUTPUT_PARENT, `restore` and `large` also write to that directory.
# SEED selects the files. The other servers use the ports from PEER_PORT on. Needs jq, curl and nginx.
set -euo pipefail

# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
ZINVAULT=$(realpath "$(command -v "$ZINVAULT")")
peer_port=${PEER_PORT:-8800}

# Prints the figures of `bench-reads` for $2 files of $3 bytes under the label $1. The other arguments are its scenario.
run_benchmark() {
    "${BENCH:-$ZINVAULT}" bench-reads --cluster "$directory/cluster.json" --directory "$directory/files" \
        --seed "${SEED:-1}" --files "$2" --size "$3" "${@:4}" | jq -c --arg name "$1" '{$name} + .'
}

# Runs the server in the arguments after `--` while the function $1 runs.
run_with_server() (
    command -v "$3" >/dev/null || { echo "$3 is not installed" >&2 && exit 1; }
    "${@:3}" >"$directory/peer.log" 2>&1 &
    trap 'kill $!; wait' EXIT
    curl -s -o /dev/null --retry 60 --retry-delay 1 --retry-connrefused "http://127.0.0.1:$peer_port"
    "$1"
)

measure_latency() {
    run_benchmark latency 200 32000 latency
}

compare_with_nginx() {
    for file_count in 1 10000; do
        run_benchmark "gateway, $file_count files" "$file_count" 32000 load
        run_benchmark "nginx, $file_count files" "$file_count" 32000 load --protocol static --url "http://127.0.0.1:$peer_port"
    done
}

measure_popular() {
    cat >"$directory/nginx.conf" <<EOF
daemon off; user $(id -un); worker_processes $(nproc); pid nginx.pid;
events { worker_connections 4096; }
http {
    access_log off; sendfile on; tcp_nopush on; keepalive_requests 1000000000;
    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
    server { listen 127.0.0.1:$peer_port reuseport; root files; }
}
EOF
    run_with_server compare_with_nginx -- nginx -e stderr -p "$directory" -c nginx.conf
}

measure_overload() {
    run_benchmark "uploads alone" 10000 32000 load --uploads --connections 0
    run_benchmark "hits on 5,000 connections" 10000 32000 load --uploads --connections 5000
    run_benchmark "misses on 500 connections" 10000 32000 load --uploads --no-cache --connections 500
    run_benchmark "misses on 9,000 connections" 10000 32000 load --uploads --no-cache --connections 9000
}

measure_seaweedfs() {
    # Its S3 port opens before it can assign volumes.
    sleep 20
    run_benchmark "SeaweedFS" 10000 8000 load --protocol s3 --url "http://127.0.0.1:$peer_port"
}

measure_s3() {
    run_benchmark "gateway S3" 10000 8000 load --protocol s3
    run_benchmark "gateway S3 without its cache" 10000 8000 load --protocol s3 --no-cache
    command -v weed >/dev/null || return 0
    mkdir -p "$directory/weed"
    jq '.clients[0] | {identities: [{name: "bench", actions: ["Admin"],
        credentials: [{accessKey: .s3_access_key_id, secretKey: .s3_secret_access_key}]}]}' \
        "$directory/cluster.json" >"$directory/weed.json"
    run_with_server measure_seaweedfs -- weed server -dir="$directory/weed" -ip=127.0.0.1 -ip.bind=127.0.0.1 \
        -master.telemetry=false -master.volumeSizeLimitMB=256 -volume.preStopSeconds=0 -volume.max=30 \
        -s3 -s3.config="$directory/weed.json" -s3.port="$peer_port" -s3.port.grpc=$((peer_port + 1)) -s3.port.iceberg=0 \
        -master.port=$((peer_port + 2)) -master.port.grpc=$((peer_port + 3)) -volume.port=$((peer_port + 4)) \
        -volume.port.grpc=$((peer_port + 5)) -filer.port=$((peer_port + 6)) -filer.port.grpc=$((peer_port + 7))
}

measure_restore() {
    for parent in "$directory" ${OUTPUT_PARENT:+"$OUTPUT_PARENT"}; do
        run_benchmark "restore to $(stat -fc %T "$parent")" 10000 32000 restore --output-parent "$parent"
    done
}

measure_large() {
    for parent in "$directory" ${OUTPUT_PARENT:+"$OUTPUT_PARENT"}; do
        run_benchmark "get of 1 GiB to $(stat -fc %T "$parent")" 1 1073741824 get --output-parent "$parent"
    done
    run_benchmark "gateway read of 1 GiB" 1 1073741824 stream
}

measure_slow() {
    run_benchmark "get at 1 Mbit/s" 1 5000000 get --downlink-mbit 1
    run_benchmark "restore at 2 Mbit/s" 12 1000000 restore --downlink-mbit 2
    run_benchmark "restore at 10 Mbit/s" 150 280000 restore --downlink-mbit 10
    run_benchmark "restore at 50 Mbit/s" 200 1000000 restore --downlink-mbit 50
    run_benchmark "get at 50 Mbit/s" 1 200000000 get --downlink-mbit 50
}

split_options "$@"
# Here the arguments before `--` are the measurements.
measurements=("${devnet_options[@]:?expected a measurement; the top of this script lists them}")
start_devnet --clients 1 "${bench_options[@]}"
for measurement in "${measurements[@]}"; do
    "measure_$measurement"
done
