#!/usr/bin/env bash
# Usage: scripts/measure-client.sh MEASUREMENT NUMBER [DEVNET_OPTION]...
# Measures the client side on a new local network. Needs curl, jq and GNU time.
#   receipt-delay COUNT time from the k-th block to the response, for COUNT uploads through the gateway
#   large-file MIB      time and peak memory of put and get, and the gateway's read rate
#   large-upload MIB    time to the receipt of one file by HTTP, S3, a multipart upload and put, and the nodes' CPU time
#   interfaces COUNT    the command line, the gateway and the library, on one file and on COUNT
#   directory COUNT     time and peak memory of put, for a tenth of COUNT files and for COUNT
#   resume COUNT        put of COUNT files, killed at 60% and run again, then restore
#   rclone COUNT        put and rclone on COUNT files of 2 KiB and of 280 KB, three times each
#   s3-listing COUNT    latency of a page of 1,000 keys in a bucket of COUNT
#   catalog-delay COUNT time from a gateway's receipt until ls shows the file, for COUNT uploads
#   private MIB         public and private files through each interface: 1,000 of 280 KB, and one of MIB. ORDER="true false" swaps them
#   fixity COUNT        audit --full of COUNT files of 2 KiB, a tenth as many of 280 KB, 1 GiB, and a mix
# STORE_FILES names the library's example program; by default it is built from this checkout.
set -euo pipefail

measurement=${1:?expected a measurement; the top of this script lists them}
number=${2:?expected a number after the measurement}
manifest_path=$(realpath "$(dirname "$0")/../Cargo.toml")
# shellcheck source=scripts/devnet.sh
source "$(dirname "$0")/devnet.sh"
ZINVAULT=$(realpath "$(command -v "$ZINVAULT")")
client_options=(--config clients/0/client.toml --json)

# Runs the client command in the arguments after the label. Its JSON output goes to result.json.
measure_command() {
    command time -o time.txt -f "$1: %e s, CPU %U + %S s, peak memory %M KiB" \
        "$ZINVAULT" "${@:2}" "${client_options[@]}" >result.json 2>command.log ||
        { tail command.log >&2 && exit 1; }
    cat time.txt
}

# Fills the new directory $1 with $2 random files of $3 bytes.
create_files() {
    mkdir "$1"
    head -c "$(($2 * $3))" /dev/urandom | split -b "$3" -a 6 - "$1/"
}

# Prints the highest peak memory among the process ids on stdin.
print_peak_memory() {
    xargs -I '{}' grep VmHWM '/proc/{}/status' | sort -nk2 | awk -v label="$1" 'END { print label ": " $2 " KiB" }'
}

get_balance() {
    "$ZINVAULT" balance "${client_options[@]}" | jq .balance
}

# Summarizes the times in seconds on stdin.
print_latency() {
    sort -n | awk -v label="$1" '
        { ms[NR] = 1000 * $1 }
        END { print label ": p50 " ms[int(NR * 0.5 + 0.5)] ", p99 " ms[int(NR * 0.99 + 0.99)] ", max " ms[NR] " ms" }'
}

# Runs the requests in reads.curl one after another, on one connection.
measure_receipt_delay() {
    for index in $(seq "$number"); do
        curl -sSf -H "$authorization" --data "file $index" "$files_url?wait_ms=600000" >receipt.json
        response_ms=$(date +%s%3N)
        height=$(jq -e '.block_height + .confirmation_depth' receipt.json)
        block_ms=$(curl -sSf --retry 3 --retry-all-errors "$(jq -r '.nodes[0].url' cluster.json)/v1/blocks/$height" | jq .timestamp_ms)
        echo "receipt $((response_ms - block_ms)) ms after the timestamp of block $height"
    done
}

measure_large_file() {
    head -c "${number}M" /dev/urandom >large
    sha256sum large >large.sha256
    measure_command "put of $number MiB" put large
    file_id=$(jq -r .file_id result.json)
    rm large
    measure_command "get of $number MiB" get "$file_id" --output large
    sha256sum --quiet --check large.sha256
    curl -sSf -o /dev/null -w "gateway read: %{speed_download} bytes/s\n" "$files_url/$file_id"
    jq '.nodes[].pid' cluster.json | print_peak_memory "highest peak memory of a node"
    jq '.gateways[].pid' cluster.json | print_peak_memory "peak memory of the gateway"
}

# Uploads the files in directory $1 through the gateway and fetches their receipts into receipts.json.
upload_through_gateway() {
    find "$1" -type f -printf "upload-file = %p\nurl = $files_url?wait=false\n" |
        curl --no-progress-meter -f --fail-early --retry 100 --parallel -X POST -H "$authorization" -K - 2>retries.log |
        jq -r --arg url "$files_url" '"url = \($url)/\(.file_id)/receipt?wait_ms=600000"' |
        curl -sSf --fail-early -K - >receipts.json
}

run_library_example() {
    ulimit -n "$(ulimit -Hn)"
    if [[ -n ${STORE_FILES:-} ]]; then
        "$STORE_FILES" "$@"
    else
        cargo run -q --release --manifest-path "$manifest_path" -p zinvault-catalog --example store_files -- "$@"
    fi
}

measure_interfaces() {
    for file_count in 1 "$number"; do
        create_files "command-$file_count" "$file_count" 2048
        measure_command "command line, $file_count x 2 KiB" put "command-$file_count" --no-manifest
        create_files "gateway-$file_count" "$file_count" 2048
        TIMEFORMAT="gateway, $file_count x 2 KiB: %2R s"
        { time upload_through_gateway "gateway-$file_count"; } 2>&1
        (($(jq -r 'select(.proofs) | .file_id' receipts.json | sort -u | wc -l) == file_count))
        echo -n "library, $file_count x 2 KiB: "
        run_library_example clients/0/client.toml "$file_count"
    done
    jq '.gateways[].pid' cluster.json | print_peak_memory "peak memory of the gateway"
}

measure_directory() {
    for file_count in $((number / 10)) "$number"; do
        create_files "tree-$file_count" "$file_count" 2048
        measure_command "put of $file_count files of 2 KiB" put "tree-$file_count"
    done
}

measure_resume() {
    create_files tree "$number" 2048
    measure_command "quote of $number files of 2 KiB" put tree --dry-run
    price=$(jq .price result.json)
    file_price=$(jq '.price - .manifest_price' result.json)
    initial_balance=$(get_balance)
    SECONDS=0
    "$ZINVAULT" put tree "${client_options[@]}" >result.json 2>command.log &
    put_pid=$!
    while ((initial_balance - $(get_balance) < price * 6 / 10)); do
        kill -0 "$put_pid"
        sleep 0.5
    done
    print_peak_memory "put, 60% paid after $SECONDS s with $(wc -l <result.json) receipts, peak memory" <<<"$put_pid"
    kill -KILL "$put_pid"
    # The next run adopts the unpublished changes only once the killed process has released its lock.
    wait "$put_pid" || true
    measure_command "put, resumed" put tree
    paid=$((initial_balance - $(get_balance)))
    echo "quoted $price credits, paid $paid"
    node_url=$(jq -r '.nodes[0].url' cluster.json)
    curl -sSf "$node_url/v1/blocks/[1-$(curl -sSf "$node_url/v1/status" | jq .finalized_height)]" |
        jq -c '.records[] | select(.type == "deal") | {file_id, sequence, size, price}' | sort -u >deals.json
    catalog_price=$(jq -s 'map(select(.size != 2048) | .price) | add' deals.json)
    echo "$((paid - catalog_price)) of them for the files, quoted at $file_price"
    ((paid - catalog_price == file_price))
    # Above 30,000 files, the sizes of the catalog's commits depend on timing.
    ((number > 30000 ? (paid > price ? paid - price : price - paid) * 1000 < price : paid == price))
    measure_command "put, with nothing left to do" put tree
    # It pays for one standalone catalog entry of 135 bytes, which confirms all paths of `tree`.
    entry_price=$(jq '.parameters | (.price_per_file / 8 | ceil) + 135 * .price_per_byte' "$(jq -r .genesis cluster.json)")
    ((initial_balance - paid - $(get_balance) == entry_price))
    measure_command restore restore --output restored --receipt-dir restored-receipts
    diff -r tree restored/tree
}

get_rclone_remote() {
    jq -r '":s3,provider=Other,access_key_id=\(.clients[0].s3_access_key_id)"
        + ",secret_access_key=\(.clients[0].s3_secret_access_key),endpoint=\(.gateways[0].s3_url | tojson):"' cluster.json
}

measure_rclone() {
    ulimit -n "$(ulimit -Hn)"
    remote=$(get_rclone_remote)
    for name in {2048,280000}-{1,2,3}; do
        create_files "put-$name" "$number" "${name%-*}"
        create_files "rclone-$name" "$number" "${name%-*}"
        # put would wait until the newest file has been unchanged for 2 s.
        sync && sleep 2
        measure_command "put, $number x ${name%-*} bytes" put "put-$name"
        command time -f "rclone, $number x ${name%-*} bytes: %e s" env -u AWS_CA_BUNDLE AWS_EC2_METADATA_DISABLED=true \
            rclone --config /dev/null copy "rclone-$name" "${remote}rclone-$name" --transfers "${TRANSFERS:-4000}" 2>&1
        # The gateway's last commit must not compete with that of the next put.
        until (($("$ZINVAULT" ls "rclone-$name" "${client_options[@]}" 2>/dev/null | wc -l) == number)); do sleep 0.5; done
        rm -r "put-$name" "rclone-$name"
    done
}

# Signs and sends the S3 requests that the curl options describe.
call_s3() {
    curl --no-progress-meter -f --fail-early --aws-sigv4 aws:amz:us-east-1:s3 -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
        -u "$(jq -r '.clients[0] | "\(.s3_access_key_id):\(.s3_secret_access_key)"' cluster.json)" "$@"
}

measure_s3_listing() {
    bucket_url=$(jq -r '.gateways[0].s3_url' cluster.json)/listing
    call_s3 -X PUT "$bucket_url"
    call_s3 -X PUT --data source "$bucket_url/source"
    seq -w "$number" >keys
    sed "s|.*|url = $bucket_url/filing-&.pdf|" keys | split -l 20000 - copies-
    SECONDS=0
    for config in copies-*; do
        call_s3 -X PUT -H 'x-amz-copy-source: listing/source' --parallel --parallel-max 100 -K "$config" >/dev/null
    done
    echo "$number copies: $SECONDS s"
    until (($("$ZINVAULT" ls listing "${client_options[@]}" 2>/dev/null | wc -l) > number)); do sleep 1; done
    shuf -n 200 keys | sed "s|.*|url = $bucket_url?list-type=2\\&start-after=filing-&\\noutput = page-&.xml|" >reads.curl
    call_s3 -w '%{time_total}\n' -K reads.curl | print_latency "page among $number keys"
    echo "keys in 200 pages: $(cat page-*.xml | grep -o '<Key>' | wc -l)"
    jq '.gateways[].pid' cluster.json | print_peak_memory "peak memory of the gateway"
}

measure_catalog_delay() {
    for index in $(seq "$number"); do
        curl -sSf -o /dev/null -H "$authorization" --data "file $index" "$files_url?name=$index&wait_ms=600000"
        response_ms=$(date +%s%3N)
        until "$ZINVAULT" ls "$index" "${client_options[@]}" &>/dev/null; do sleep 0.1; done
        echo "listed $(($(date +%s%3N) - response_ms)) ms after the receipt"
    done
}

measure_fixity() {
    create_files small "$number" 2048
    create_files filings $((number / 10)) 280000
    create_files large 4 $((1 << 28))
    # One file in 16 is long, so that every connection carries both kinds of response.
    create_files mixed "$number" 1500
    find mixed -type f | sort | awk 'NR % 16 == 0' | while read -r path; do head -c 600000 /dev/urandom >"$path"; done
    for name in small filings large mixed; do
        measure_command "put of $name" put "$name"
        measure_command "full audit of $(find "$name" -type f | wc -l) files in $name" audit "$name" --full --report "$name.xml"
    done
}

# Sends the curl configuration on stdin through the HTTP API or S3, as $1 says, and prints the time with the label $2.
time_requests() {
    local TIMEFORMAT="$2: %2R s" options=(--parallel --parallel-max 250 --retry 100 -K -)
    if [[ $1 == s3 ]]; then
        { time call_s3 "${options[@]}" "${@:3}" >/dev/null 2>retries.log; } 2>&1
    else
        { time curl --no-progress-meter -f --fail-early -H "$authorization" "${options[@]}" "${@:3}" >responses 2>retries.log; } 2>&1
    fi
}

# Stores and reads $2 files of $3 bytes through each interface. $1 is true for private files.
measure_encryption() {
    local label="encrypt=$1, $2 x $3 bytes" name="$1-$2-$RANDOM" put_options=() s3_options=()
    [[ $1 == false ]] || put_options=(--encrypt) s3_options=(-H 'x-amz-server-side-encryption: AES256')
    # put would wait until the newest file has been unchanged for 2 s.
    create_files "$name" "$2" "$3" && sleep 2
    measure_command "$label, put" put "$name" "${put_options[@]}"
    measure_command "$label, restore" restore "$name" --output restored
    diff -r "$name" "restored/$name"
    rm -r restored "$name"

    create_files "$name" "$2" "$3"
    find "$name" -type f -printf "upload-file = %p\nurl = $files_url?name=http/%p&encrypt=$1&form=compact&wait_ms=600000\n" |
        time_requests http "$label, POST" -X POST
    "$ZINVAULT" ls "http/$name" "${client_options[@]}" 2>/dev/null |
        jq -r --arg url "$files_url" '"url = \($url)/\(.file_id)\noutput = /dev/null"' >reads.curl
    time_requests http "$label, GET" -H 'Cache-Control: no-cache' <reads.curl
    rm -r "$name"

    create_files "$name" "$2" "$3"
    find "$name" -type f -printf "upload-file = %p\nurl = $bucket_url/%p\n" | time_requests s3 "$label, PutObject" "${s3_options[@]}"
    find "$name" -type f -printf "url = $bucket_url/%p\n" | time_requests s3 "$label, GetObject" -H 'Cache-Control: no-cache'
    rm -r "$name"
}

# Prints the CPU seconds that the nodes have used so far: all threads, and the sealing ones.
get_node_cpu_seconds() {
    jq '.nodes[].pid' cluster.json | xargs -I '{}' sh -c 'sed "s/^/process /" /proc/{}/stat; sed "s/^/thread /" /proc/{}/task/*/stat' 2>/dev/null |
        awk -v tick_rate="$(getconf CLK_TCK)" '
            $1 == "process" { total += $15 + $16 }
            $1 == "thread" && $3 == "(sealing)" { sealing += $15 + $16 }
            END { print total / tick_rate, sealing / tick_rate }' || true
}

# Creates the file `large`, and times the command in the arguments after the label.
time_large_upload() {
    head -c "${number}M" /dev/urandom >large
    # Standbys may still be sealing the previous file, and put waits until a file has been unchanged for 2 s.
    sync large && sleep 5
    local TIMEFORMAT="$1: %2R s" start_seconds
    start_seconds=$(get_node_cpu_seconds)
    { time "${@:2}" >response 2>command.log; } 2>&1 || { tail command.log >&2 && exit 1; }
    grep -ai '^server-timing' response || true
    echo "$start_seconds $(get_node_cpu_seconds)" | awk '{ print "  CPU of all nodes: " $3 - $1 " s, of which sealing " $4 - $2 " s" }'
}

measure_large_upload() {
    bucket_url=$(jq -r '.gateways[0].s3_url' cluster.json)/large
    call_s3 -X PUT "$bucket_url"
    call_s3 -X PUT --data first "$bucket_url/first"
    time_large_upload HTTP curl -sSf -D - -o /dev/null -X POST -H "$authorization" -T large "$files_url?wait_ms=600000"
    time_large_upload PutObject call_s3 -T large "$bucket_url/whole"
    time_large_upload multipart env -u AWS_CA_BUNDLE AWS_EC2_METADATA_DISABLED=true rclone --config /dev/null \
        copyto large "$(get_rclone_remote)large/parts" --s3-upload-cutoff 8M --s3-disable-checksum --ignore-checksum
    time_large_upload put "$ZINVAULT" put large "${client_options[@]}"
}

measure_private() {
    bucket_url=$(jq -r '.gateways[0].s3_url' cluster.json)/private
    call_s3 -X PUT "$bucket_url"
    for is_private in ${ORDER:-false true}; do
        measure_encryption "$is_private" 1000 280000
        measure_encryption "$is_private" 1 $((number << 20))
    done
    jq '.gateways[].pid' cluster.json | print_peak_memory "peak memory of the gateway"
}

declare -F "measure_${measurement//-/_}" >/dev/null || { echo "unknown measurement $measurement" >&2 && exit 2; }
start_devnet "${@:3}"
cd "$directory"
files_url=$(jq -r '.gateways[0].url' cluster.json)/v1/files
authorization="Authorization: Bearer $(jq -r '.clients[0].token' cluster.json)"
"measure_${measurement//-/_}"
