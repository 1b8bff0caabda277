#!/usr/bin/env bash
# Erasure-codes an object on a local cluster. Then runs the `video` workload, with every reply
# verified, while a rack flaps and a zone fails.
# Usage: [BASE_PORT=7300] demo.sh PATH_OF_RECKON
set -euo pipefail

reckon=$1
archive_size_bytes=$((32 << 20))
directory=$(mktemp --directory --tmpdir reckon-demo.XXXXXX)
export RECKON_CONFIG=$directory/cluster/admin.toml

control_cluster() {
    "$reckon" cluster "$@" --dir "$directory/cluster" >/dev/null
}

remove_cluster() {
    jobs -pr | xargs --no-run-if-empty kill -KILL || true # The job may have just exited.
    [[ ! -e $RECKON_CONFIG ]] || control_cluster stop
    rm -r "$directory"
}

is_archive_coded() {
    local pools
    pools=$("$reckon" pool list --json)
    [[ $pools =~ \"coded_bytes\":\ *$archive_size_bytes ]]
}

encode_archive() {
    head --bytes "$archive_size_bytes" /dev/urandom >"$directory/film"
    "$reckon" pool create archive >/dev/null
    "$reckon" put archive/film "$directory/film" --timeout 60s >/dev/null
    "$reckon" pool set archive --erasure-code 7+5 --encode-after 0 >/dev/null
    local deadline=$((SECONDS + 120))
    until is_archive_coded; do
        ((SECONDS < deadline)) || { echo "archive/film was not coded within 120 s" >&2 && exit 1; }
        sleep 0.5
    done
    "$reckon" pool list
}

inject_faults() {
    for action in kill restart pause resume; do
        sleep 2
        echo "  $action rack1"
        control_cluster "$action" --rack rack1
    done
    sleep 2
    echo "  kill zone2 and its monitor"
    control_cluster kill --zone zone2 --monitor 2
}

trap remove_cluster EXIT
echo "Starting 3 monitors, and 12 storage nodes in 6 racks in 3 zones"
control_cluster start --nodes 12 --racks 6 --zones 3 --base-port "${BASE_PORT:-7300}"

echo "Erasure-coding a film of 32 MiB, whose three replicas take 96 MiB"
encode_archive

echo
echo "Running 1,000 clients for 16 seconds while a rack fails twice, and then a zone"
"$reckon" bench --workload video --clients 1000 --rate 2000 --objects 2000 --duration 16s \
    --final-read >"$directory/report" 2>&1 &
bench_pid=$!
inject_faults
exit_code=0
wait "$bench_pid" || exit_code=$?

echo
cat "$directory/report"
echo
"$reckon" status
echo
"$reckon" get archive/film - --timeout 60s | cmp - "$directory/film"
echo "The coded film was read back intact without zone2"
cat <<'END'

How to read the report:
  STORED         The replicas and shards of a pool. The 7+5 code takes 1.71 bytes for each byte
                 instead of 3, and its shards survive a zone and one more node.
  errors         Requests that failed or timed out. Expected: 0, despite the faults.
  wrong replies  Every reply is verified, and every written key is read back. Expected: 0.
  SLO            The latency targets (p99 of reads / writes): 50 / 100 ms with no fault ("steady"),
                 and 100 / 500 ms while a rack flaps ("flapping"). This run is expected to miss the
                 first, and may miss the second: every object has a replica in zone2, and a write
                 waits until the failed nodes are marked down and their read leases have expired.
END
((exit_code == 0))
