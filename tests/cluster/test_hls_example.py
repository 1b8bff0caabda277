import re
import shlex
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from threading import Thread
from types import SimpleNamespace

import pytest

from harness.local_cluster import PORTS_PER_CLUSTER, reserve_ports
from harness.processes import RECKON, run_command

SCRIPT = Path(__file__).parents[2] / "examples/hls/live-stream.sh"
PUBLISH_SCRIPT = SCRIPT.with_name("publish.sh")
SOURCE_OPTIONS = ("-f", "lavfi", "-i", "testsrc2=size=64x64:rate=5:duration=20")
OUTPUT_OPTIONS = ("-g", "5", "-hls_time", "1", "-seg_duration", "1", "-threads", "1")


def test_live_stream_loses_no_frame_while_a_rack_flaps():
    with reserve_ports() as lock:
        base_port = lock.getsockname()[1] + 1 - PORTS_PER_CLUSTER
        result = run_command("env", f"BASE_PORT={base_port}", SCRIPT, RECKON)
    assert b"Played 400 of 400 frames" in result.stdout


def publish_stream(cluster, gateway, token_prefix, *options, playlist_name="index.m3u8"):
    """Runs faster than real time, and returns the exit code and the stored keys."""
    token = cluster.run_cli("gateway", "token", token_prefix, "--write").stdout.decode().strip()
    result = run_command(
        "env", f"RECKON_TOKEN={token}", "no_proxy=127.0.0.1", PUBLISH_SCRIPT,
        f"{gateway.url}/default/{playlist_name}", *SOURCE_OPTIONS, *options, *OUTPUT_OPTIONS,
        expected_exit_code=None,
    )
    keys = {entry["key"] for entry in cluster.query_json("list", "default")["objects"]}
    return result.returncode, keys


@pytest.mark.parametrize("options", [("-hls_playlist_type", "vod"), ("-hls_list_size", "3")])
def test_publisher_stores_everything(cluster, gateway, options):
    expected_keys = {"index.m3u8", *(f"index{number}.ts" for number in range(20))}
    assert publish_stream(cluster, gateway, "default/", *options) == (0, expected_keys)
    assert cluster.get_object("index.m3u8").endswith(b"index19.ts\n#EXT-X-ENDLIST\n")


def normalize_content(content):
    """ffmpeg derives a DASH output's HLS dates from its start time, which differs between runs."""
    return re.sub(rb"(?m)^(#EXT-X-PROGRAM-DATE-TIME:)\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}",
                  rb"\1DATE", content).rstrip(b"\n")


@pytest.mark.parametrize("playlist_name, options", [
    ("index.m3u8", "-master_pl_name master.m3u8 -b:v 50k -hls_flags independent_segments"),
    ("index.m3u8", "-hls_segment_type fmp4 -hls_playlist_type vod"),
    ("index.m3u8", "-hls_flags single_file -hls_list_size 0"),
    ("v%v.m3u8", "-map 0 -map 0 -b:v 50k -var_stream_map 'v:0 v:1' -master_pl_name master.m3u8"),
    ("v%v.m3u8", "-i SUBTITLES -map 0 -map 1 -b:v 50k -var_stream_map v:0,s:0,sgroup:text "
                 "-master_pl_name master.m3u8 -hls_list_size 0"),
    ("index.mpd", ""),
    ("index.mpd", "-hls_playlist 1 -use_template 0"),
    ("index.mpd", "-single_file 1"),
])
def test_publisher_stores_each_file_that_ffmpeg_writes(cluster, gateway, tmp_path, playlist_name,
                                                       options):
    subtitles_path = tmp_path / "subtitles.vtt"
    subtitles_path.write_text("WEBVTT\n\n" + "".join(
        f"00:{second:02}.000 --> 00:{second:02}.900\n{second}\n\n" for second in range(20)))
    options = shlex.split(options.replace("SUBTITLES", str(subtitles_path)))
    output_directory = tmp_path / "expected"
    output_directory.mkdir()
    run_command("ffmpeg", "-nostdin", *SOURCE_OPTIONS, *options, *OUTPUT_OPTIONS,
                output_directory / playlist_name)
    expected = {path.name: path.read_bytes() for path in output_directory.iterdir()}
    result = publish_stream(cluster, gateway, "default/", *options, playlist_name=playlist_name)
    assert result == (0, set(expected))
    for name, content in expected.items():
        assert normalize_content(cluster.get_object(name)) == normalize_content(content), name


@pytest.mark.parametrize("playlist_name, options, segment_count", [
    ("index.m3u8", ("-hls_list_size", "2", "-hls_flags", "delete_segments"), 20),
    ("index.mpd", ("-window_size", "2", "-extra_window_size", "0", "-remove_at_exit", "1"), 21),
])
def test_publisher_keeps_ffmpeg_from_deleting_segments(cluster, gateway, playlist_name, options,
                                                       segment_count):
    exit_code, keys = publish_stream(cluster, gateway, "default/", *options,
                                     playlist_name=playlist_name)
    assert (exit_code, len(keys)) == (0, segment_count + 1)


@pytest.mark.parametrize("options", [("-hls_base_url", "elsewhere/"), ("-hls_enc", "1")])
def test_publisher_stores_no_playlist_that_names_a_missing_file(cluster, gateway, options):
    exit_code, keys = publish_stream(cluster, gateway, "default/", *options)
    assert exit_code == 1
    assert all(key.endswith(".ts") for key in keys)


@pytest.mark.parametrize("token_prefix, options", [
    ("default/index.m3u8", ()), ("default/", ("-codec:v", "no-such-encoder")),
])
def test_publisher_fails_with_a_refused_segment_or_ffmpeg(cluster, gateway, token_prefix, options):
    exit_code, keys = publish_stream(cluster, gateway, token_prefix, *options)
    assert exit_code != 0 and not keys


class RedirectHandler(BaseHTTPRequestHandler):
    def do_PUT(self):
        self.send_response_only(301)
        self.send_header("Content-Length", "0")
        self.end_headers()
        self.rfile.read()


def test_publisher_fails_with_a_redirect(cluster):
    with HTTPServer(("127.0.0.1", 0), RedirectHandler) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        proxy = SimpleNamespace(url=f"http://127.0.0.1:{server.server_port}")
        exit_code, _ = publish_stream(cluster, proxy, "default/")
        server.shutdown()
    assert exit_code == 1


def test_publisher_cleans_up_if_ffmpeg_exits_before_the_signal(cluster, gateway, tmp_path,
                                                               monkeypatch):
    kill_path = tmp_path / "bin/kill"
    kill_path.parent.mkdir()
    kill_path.write_text('#!/bin/sh\nkill "$@"\necho "No such process" >&2\nexit 1\n')
    kill_path.chmod(0o755)
    monkeypatch.setenv("PATH", str(kill_path.parent), prepend=":")
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    exit_code, _ = publish_stream(cluster, gateway, "default/index.m3u8", "-vf", "realtime")
    assert exit_code == 22  # curl's code for the refused segment
    assert not list(tmp_path.glob("reckon-publish.*"))
