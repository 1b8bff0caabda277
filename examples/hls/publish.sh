#!/usr/bin/env bash
# Publishes one MPEG-TS HLS stream through the S3 gateway. Exits with 0 only if every segment and
# the final playlist are stored. A stored playlist names only stored segments.
#
# ffmpeg ignores the responses to its own uploads, and can exit with 0 before it has sent them. So it
# writes to a temporary directory here, and curl uploads the files.
#
# Usage: RECKON_TOKEN=TOKEN publish.sh PLAYLIST_URL FFMPEG_OPTION...
set -euo pipefail
shopt -s nullglob

playlist_url=${1:?usage: RECKON_TOKEN=TOKEN publish.sh PLAYLIST_URL FFMPEG_OPTION...}
shift
authorization="Authorization: Bearer ${RECKON_TOKEN:?set it to the output of reckon gateway token}"
directory=$(mktemp --directory --tmpdir reckon-publish.XXXXXX)
playlist_path=$directory/${playlist_url##*/}
# `kill` fails if ffmpeg has just exited.
trap 'jobs -pr | xargs --no-run-if-empty kill || true; wait; rm -r "$directory"' EXIT

upload_file() { # PATH URL CONTENT_TYPE
    local status
    status=$(curl --silent --show-error --fail --globoff --max-time 60 --retry 5 \
        --retry-connrefused --write-out '\n%{http_code}' --header @- --header "Content-Type: $3" \
        --upload-file "$1" "$2" <<<"$authorization" | tail --lines 1)
    # For curl, a redirect is no failure.
    if [[ $status != 200 ]]; then
        echo "the upload to $2 got HTTP status $status; expected 200" >&2
        exit 1
    fi
}

# A segment gets its final name before a playlist names it, so the playlist is copied first.
upload_new_files() {
    [[ -e $playlist_path ]] || return 0
    cp "$playlist_path" "$directory/next-playlist"
    for segment_path in "$directory"/*.ts; do
        upload_file "$segment_path" "${playlist_url%/*}/${segment_path##*/}" video/mp2t
        rm "$segment_path"
    done
    if ! cmp --silent "$directory/next-playlist" "$directory/stored-playlist"; then
        upload_file "$directory/next-playlist" "$playlist_url" application/vnd.apple.mpegurl
        mv "$directory/next-playlist" "$directory/stored-playlist"
    fi
}

ffmpeg -nostdin -xerror "$@" -f hls -hls_segment_type mpegts -hls_flags temp_file \
    -hls_segment_filename "${playlist_path%.*}%d.ts" "$playlist_path" &
ffmpeg_pid=$!
while kill -0 "$ffmpeg_pid" 2>/dev/null; do
    upload_new_files
    sleep 0.1
done
wait "$ffmpeg_pid"
upload_new_files
if ! grep --quiet '^#EXT-X-ENDLIST' "$directory/stored-playlist"; then
    echo "ffmpeg did not finish the playlist $playlist_url" >&2
    exit 1
fi
