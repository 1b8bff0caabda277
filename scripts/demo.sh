#!/usr/bin/env bash
# Runs the `video` workload, with every reply verified, on a local cluster while one rack flaps.
# Usage: [BASE_PORT=7300] demo.sh PATH_OF_RECKON
set -euo pipefail

reckon=$1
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

flap_rack() {
    for action in kill restart pause resume kill restart; do
        sleep 2
        echo "  $action rack1"
        control_cluster "$action" --rack rack1
    done
}

trap remove_cluster EXIT
echo "Starting 3 monitors, and 12 storage nodes in 4 racks"
control_cluster start --monitors 3 --nodes 12 --racks 4 --base-port "${BASE_PORT:-7300}"

echo "Running 1,000 clients for 16 seconds while rack1, a quarter of the nodes, fails three times"
"$reckon" bench --workload video --clients 1000 --rate 2000 --objects 2000 --duration 16s \
    --final-read >"$directory/report" 2>&1 &
bench_pid=$!
flap_rack
exit_code=0
wait "$bench_pid" || exit_code=$?

echo
cat "$directory/report"
echo
"$reckon" status
cat <<'END'

How to read the report:
  errors         Requests that failed or timed out. Expected: 0, despite the faults.
  wrong replies  Every reply is verified, and every written key is read back. Expected: 0.
  SLO            The latency targets (p99 of reads / writes): 50 / 100 ms with no fault ("steady"),
                 and 100 / 500 ms while a rack flaps ("flapping"). This run is expected to miss the
                 first: three quarters of its objects have a replica in rack1, and a write to one of
                 them waits until the failed rack is marked down and its read leases have expired.
END
((exit_code == 0))
