#!/usr/bin/env bash
# Publishes ffmpeg's HLS or DASH output through the S3 gateway, beside PLAYLIST_URL. Exits with 0
# only if every file and the final playlists are stored. A stored playlist names only stored files.
#
# ffmpeg ignores the responses to its own uploads, and can exit with 0 before it has sent them. So it
# writes to a temporary directory here, and curl uploads the files.
#
# Usage: RECKON_TOKEN=TOKEN publish.sh PLAYLIST_URL FFMPEG_OPTION...
# A URL that ends in .mpd selects DASH. With -var_stream_map, its last component needs %v.
set -euo pipefail
shopt -s nullglob globstar dotglob lastpipe

playlist_url=${1:?usage: RECKON_TOKEN=TOKEN publish.sh PLAYLIST_URL FFMPEG_OPTION...}
shift
authorization="Authorization: Bearer ${RECKON_TOKEN:?set it to the output of reckon gateway token}"
directory=$(realpath "$(mktemp --directory --tmpdir reckon-publish.XXXXXX)")
output_directory=$directory/output
# `kill` fails if ffmpeg has just exited.
trap 'jobs -pr | xargs --no-run-if-empty kill || true; wait; rm -r "$directory"' EXIT
mkdir "$output_directory"

declare -A content_types=(
    [m3u8]=application/vnd.apple.mpegurl [mpd]=application/dash+xml [ts]=video/mp2t
    [m4s]=video/iso.segment [mp4]=video/mp4 [webm]=video/webm [vtt]=text/vtt [aac]=audio/aac
)
# Each is by the name relative to `output_directory`.
declare -A is_stored=() stored_playlists=() latest_playlists=()

fail() {
    echo "$1" >&2
    exit 1
}

upload_file() { # PATH NAME
    local status url=${playlist_url%/*}/$2
    local content_type=${content_types[${2##*.}]:-application/octet-stream}
    ! is_playlist "$2" || [[ $2 == *.mpd ]] || content_type=${content_types[m3u8]}
    status=$(curl --silent --show-error --fail --globoff --max-time 60 --retry 5 \
        --retry-connrefused --write-out '\n%{http_code}' --header @- \
        --header "Content-Type: $content_type" --upload-file "$1" "$url" <<<"$authorization" |
        tail --lines 1)
    # For curl, a redirect is no failure.
    [[ $status == 200 ]] || fail "the upload to $url got HTTP status $status; expected 200"
    is_stored[$2]=1
}

is_playlist() { # NAME
    [[ $1 == *.m3u8 || $1 == *.mpd || $1 == "${playlist_url##*/}" ]]
}

# Prints the first file that the playlist names, by a relative URL, and that is not stored. ffmpeg
# renames the segments of a DASH template before it writes the playlist.
find_missing_file() { # NAME
    local reference parent=${1%"${1##*/}"}
    sed --quiet --regexp-extended -e 's/.*(URI|sourceURL|media)="([^"]+)".*/\2/p; t' \
        -e 's/.*<BaseURL>(.+)<\/BaseURL>.*/\1/p; t' -e '/^[^#<[:space:]]/p' \
        <<<"${latest_playlists[$1]}" | while IFS= read -r reference; do
        [[ $reference == *://* || $reference == *\$* || ${is_stored[$parent$reference]:-} ]] ||
            echo "$parent$reference"
    done | sed --quiet 1p
}

upload_segments() { # NAME...
    local name open_paths
    open_paths=$(readlink "/proc/$ffmpeg_pid/fd"/* 2>/dev/null || true)
    for name in "$@"; do
        [[ $name != *.key ]] || fail "refusing to publish the key $name; use -hls_key_info_file"
        [[ $open_paths$'\n' != *"$output_directory/$name"$'\n'* ]] || continue
        upload_file "$output_directory/$name" "$name"
        rm "$output_directory/$name"
    done
}

upload_playlists() {
    local name
    for name in "${!latest_playlists[@]}"; do
        [[ ${latest_playlists[$name]} != "${stored_playlists[$name]:-}" ]] || continue
        [[ -z $(find_missing_file "$name") ]] || continue
        echo "${latest_playlists[$name]}" >"$directory/playlist"
        upload_file "$directory/playlist" "$name"
        stored_playlists[$name]=${latest_playlists[$name]}
    done
}

list_finished_files() {
    find "$output_directory" -ignore_readdir_race -type f ! -name '*.tmp' -printf '%P\n' |
        sort --version-sort
}

# A segment gets its final name before a playlist names it, so the playlists are read first.
upload_new_files() {
    local name segment_names=()
    list_finished_files | while IFS= read -r name; do
        ! is_playlist "$name" || latest_playlists[$name]=$(<"$output_directory/$name")
    done
    list_finished_files | while IFS= read -r name; do
        is_playlist "$name" || segment_names+=("$name")
    done
    upload_segments "${segment_names[@]}"
    # A master playlist waits for the playlists that it names.
    upload_playlists
    upload_playlists
}

check_publication() {
    local name missing_name
    ((${#latest_playlists[@]} > 0)) || fail "ffmpeg wrote no playlist for $playlist_url"
    for name in "${!latest_playlists[@]}"; do
        missing_name=$(find_missing_file "$name")
        [[ -z $missing_name ]] || fail "$name names $missing_name, which is not in ffmpeg's output"
        grep --quiet --extended-regexp '^#EXT-X-(ENDLIST|STREAM-INF)|type="static"' \
            <<<"${stored_playlists[$name]:-}" || fail "ffmpeg did not finish the playlist $name"
    done
    for name in "$output_directory"/**/*.tmp; do
        fail "ffmpeg did not finish ${name#"$output_directory/"}"
    done
}

# Every file must be written to `output_directory`, and stay there until it is uploaded.
options=()
hls_flags=
while (($# > 0)); do
    case $1 in
        -hls_flags) hls_flags=$2 && shift ;;
        -hls_segment_filename) options+=("$1" "$output_directory/$2") && shift ;;
        *) options+=("$1") ;;
    esac
    shift
done
if [[ $playlist_url == *.mpd ]]; then
    options+=(-f dash -extra_window_size 1000000000 -remove_at_exit 0)
else
    # With both flags, ffmpeg writes the temporary name into the playlist.
    [[ $hls_flags == *single_file* ]] || hls_flags+=+temp_file
    options+=(-f hls -hls_flags "$hls_flags-delete_segments")
fi

ffmpeg -nostdin -xerror "${options[@]}" "$output_directory/${playlist_url##*/}" &
ffmpeg_pid=$!
while kill -0 "$ffmpeg_pid" 2>/dev/null; do
    upload_new_files
    sleep 0.1
done
wait "$ffmpeg_pid"
upload_new_files
check_publication
