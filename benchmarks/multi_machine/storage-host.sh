#!/usr/bin/env bash
# Runs the storage nodes of one machine in a benchmark on many machines, and injects their faults.
#
# Usage: storage-host.sh DIRECTORY HOST RACK FIRST_ID COUNT ACTION
#   start                                   start the nodes that are not running
#   kill | pause | resume | terminate       signal the nodes
#   flap kill|pause START END DOWN_S UP_S   fail them together between two Unix times
#   flap-each kill|pause START END DOWN_S UP_S   fail each at its own phase of the same period
#
# `reckon` must be on PATH, and DIRECTORY must contain node.toml. Node FIRST_ID + n listens on port
# 7200 + n. The machines of one rack flap in step if their clocks are synchronized.
set -euo pipefail

readonly directory=$1 host=$2 rack=$3 first_id=$4 count=$5 action=$6
mapfile -t node_ids < <(seq "$first_id" $((first_id + count - 1)))

# signal_node SIGNAL ID: fails if the node is not running.
signal_node() {
    local pid name
    { read -r pid <"$directory/node-$2.pid" && read -r name <"/proc/$pid/comm"; } 2>/dev/null &&
        [[ $name == reckon && -e /proc/$pid/exe ]] && kill -s "$1" "$pid"
}

start_node() {
    setsid reckon node run --config "$directory/node.toml" --id "$1" --dir "$directory/node-$1" \
        --advertise "$host:$((7200 + $1 - first_id))" --listen "0.0.0.0:$((7200 + $1 - first_id))" \
        --rack "$rack" --host "$host" >>"$directory/node-$1.log" 2>&1 &
    echo $! >"$directory/node-$1.pid"
    disown
}

# apply_action ACTION ID...
apply_action() {
    local -A signals=([kill]=KILL [pause]=STOP [resume]=CONT [terminate]=TERM)
    local id
    for id in "${@:2}"; do
        if [[ $1 == start ]]; then
            signal_node 0 "$id" || start_node "$id"
        else
            signal_node "${signals[$1]}" "$id" || true
        fi
    done
}

sleep_until_ms() {
    local remaining_ms=$(($1 - ${EPOCHREALTIME/./} / 1000))
    ((remaining_ms <= 0)) || sleep "${remaining_ms}e-3"
}

# flap_nodes PHASE_MS ID...
flap_nodes() {
    local -A recoveries=([kill]=start [pause]=resume)
    local time_ms
    for ((time_ms = start_s * 1000 + $1; time_ms < end_s * 1000; time_ms += period_ms)); do
        sleep_until_ms "$time_ms"
        apply_action "$fault" "${@:2}"
        sleep_until_ms $((time_ms + down_s * 1000))
        apply_action "${recoveries[$fault]}" "${@:2}"
    done
}

if [[ $action != flap* ]]; then
    apply_action "$action" "${node_ids[@]}"
    exit
fi
readonly fault=$7 start_s=$8 end_s=$9 down_s=${10} period_ms=$(((${10} + ${11}) * 1000))
if [[ $action == flap ]]; then
    flap_nodes 0 "${node_ids[@]}"
else
    for id in "${node_ids[@]}"; do
        flap_nodes $((SRANDOM % period_ms)) "$id" &
    done
    wait
fi
