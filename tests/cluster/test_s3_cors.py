"""Cross-origin requests, by hand and from Chromium."""

import json
import os
from functools import partial
from hashlib import md5
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from queue import Queue
from threading import Thread
from urllib.parse import urlencode

from harness.gateway import expect_error
from harness.processes import TIMEOUT_S, run_command, start_process


def put_rules(s3, *rules):
    s3.put_bucket_cors(Bucket="default", CORSConfiguration={"CORSRules": list(rules)})


def test_rules_select_origins_methods_and_headers(gateway, s3):
    def send_preflight(origin, method, header_names=""):
        response = gateway.send_request("OPTIONS", "/default/key", headers={
            "Origin": origin, "Access-Control-Request-Method": method,
            "Access-Control-Request-Headers": header_names})
        return response.status, response.headers["Access-Control-Allow-Origin"]

    rules = [
        {"ID": "upload", "AllowedOrigins": ["https://*.example.com"], "AllowedMethods": ["PUT"],
         "AllowedHeaders": ["x-amz-*"], "ExposeHeaders": ["ETag"], "MaxAgeSeconds": 60},
        {"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]},
    ]
    put_rules(s3, *rules)
    origin = "https://a.example.com"
    assert send_preflight(origin, "PUT", "X-Amz-Date, x-amz-acl") == (200, origin)
    assert send_preflight(origin, "GET") == (200, "*")
    for arguments in ((origin, "DELETE"), (origin, "PUT", "other"), (origin + ".test", "PUT")):
        assert send_preflight(*arguments) == (403, None)
    response = gateway.send_request("GET", "/default/key", headers={"Origin": origin})
    assert (response.status, response.headers["Access-Control-Allow-Origin"]) == (403, "*")
    assert gateway.send_signed_request("GET", "/default").headers["Vary"] == "Origin"

    for code, change in (("InvalidRequest", {"AllowedMethods": ["PATCH"]}),
                         ("InvalidRequest", {"ExposeHeaders": ["a\nb: c"]}),
                         ("InvalidArgument", {"AllowedOrigins": ["x" * 9000]})):
        with expect_error(code):
            put_rules(s3, {**rules[0], **change})
    assert s3.get_bucket_cors(Bucket="default")["CORSRules"] == rules
    s3.delete_bucket_cors(Bucket="default")
    assert send_preflight(origin, "GET") == (403, None)
    with expect_error("NoSuchCORSConfiguration"):
        s3.get_bucket_cors(Bucket="default")


def test_browser_plays_and_uploads_from_another_origin(cluster, gateway, s3, tmp_path,
                                                       tmp_path_factory):
    results = Queue()

    class PageHandler(SimpleHTTPRequestHandler):
        def do_POST(self):
            results.put(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))

    server = cluster.enter_context(ThreadingHTTPServer(
        ("127.0.0.1", 0), partial(PageHandler, directory=Path(__file__).parent)))
    Thread(target=server.serve_forever).start()
    cluster.callback(server.shutdown)
    origin = f"http://127.0.0.1:{server.server_port}"

    stream_directory = tmp_path / "stream"
    stream_directory.mkdir()
    run_command("ffmpeg", "-f", "lavfi", "-i", "testsrc=duration=2:size=64x64:rate=5", "-pix_fmt",
                "yuv420p", "-g", "5", "-hls_time", "1", "-hls_segment_type", "fmp4",
                stream_directory / "index.m3u8")
    for path in stream_directory.iterdir():
        s3.put_object(Bucket="default", Key=path.name, Body=path.read_bytes())
    gateway.publish_bucket(cluster, "default")
    put_rules(s3, {"AllowedOrigins": [origin], "AllowedMethods": ["GET", "PUT"],
                   "AllowedHeaders": ["*"], "ExposeHeaders": ["ETag"]})

    parameters = {"Bucket": "default", "Key": "upload"}
    query = urlencode({"playlist": f"{gateway.url}/default/index.m3u8",
                       "upload": s3.generate_presigned_url("put_object", parameters),
                       "deletion": s3.generate_presigned_url("delete_object", parameters)})
    # The browser's child processes outlive it, and their writes would fail the removal of tmp_path.
    profile_directory = tmp_path_factory.mktemp("profile")
    with start_process(
        "chromium", "--headless", "--disable-gpu", "--no-first-run", "--no-proxy-server",
        "--disable-background-networking", "--disable-component-update", "--disable-sync",
        "--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        f"--user-data-dir={profile_directory}", *(["--no-sandbox"] if os.geteuid() == 0 else []),
        f"{origin}/player.html?{query}",
    ) as browser:
        result = results.get(timeout=TIMEOUT_S)
        browser.terminate()
        browser.wait(TIMEOUT_S)
    assert result == [10, 404, f'"{md5(b"data").hexdigest()}"', "TypeError"]
    assert cluster.get_object("upload") == b"data"
