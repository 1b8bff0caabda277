#!/usr/bin/env bash
# One ffmpeg publishes a live HLS stream through the S3 gateway, and a second one plays it, while a
# rack of a temporary local cluster flaps. Fails unless every published frame is played.
# Usage: [BASE_PORT=7400] live-stream.sh PATH_OF_RECKON
set -euo pipefail

reckon=$1
base_port=${BASE_PORT:-7400}
gateway_address=127.0.0.1:$((base_port + 20))
playlist_url=http://$gateway_address/default/live/index.m3u8
duration_s=16
frame_rate=25
directory=$(mktemp --directory --tmpdir reckon-hls.XXXXXX)
export RECKON_CONFIG=$directory/cluster/admin.toml no_proxy=127.0.0.1

control_cluster() {
    "$reckon" cluster "$@" --dir "$directory/cluster" >/dev/null
}

remove_cluster() {
    jobs -pr | xargs --no-run-if-empty kill || true # A job may have just exited.
    [[ ! -e $RECKON_CONFIG ]] || control_cluster stop
    rm -r "$directory"
}

wait_until() {
    for _ in {1..300}; do
        "$@" &>/dev/null && return
        sleep 0.1
    done
    echo "timed out waiting for: $*" >&2
    return 1
}

# The argument is --read or --write. The token covers only this stream, for ten minutes.
create_token() {
    "$reckon" gateway token default/live/ "$1" --expires 10m
}

trap remove_cluster EXIT
control_cluster start --nodes 8 --racks 4 --base-port "$base_port"
"$reckon" gateway run --listen "$gateway_address" 2>"$directory/gateway.log" &
wait_until grep started "$directory/gateway.log"

echo "Publishing $duration_s one-second segments at $playlist_url"
RECKON_TOKEN=$(create_token --write) "$(dirname "$0")/publish.sh" "$playlist_url" \
    -loglevel error -re -f lavfi -i "testsrc2=rate=$frame_rate:duration=$duration_s" \
    -codec:v libx264 -preset veryfast -tune zerolatency -g "$frame_rate" \
    -hls_time 1 -hls_list_size "$duration_s" &
publisher_pid=$!

wait_until "$reckon" stat default/live/index.m3u8
ffmpeg -nostdin -loglevel error -xerror -live_start_index 0 \
    -headers "Authorization: Bearer $(create_token --read)" -i "$playlist_url" \
    -fps_mode passthrough -f framecrc "$directory/frames.txt" &
player_pid=$!

for action in kill restart pause resume kill restart; do
    sleep 2
    echo "  $action rack1"
    control_cluster "$action" --rack rack1
done
wait "$publisher_pid"
wait "$player_pid"

played_count=$(grep --count '^0,' "$directory/frames.txt")
echo "Played $played_count of $((duration_s * frame_rate)) frames"
((played_count == duration_s * frame_rate))
