# S3-40: `publish.sh` skipped its clean-up when ffmpeg had just exited

Found by `test_publisher_fails_with_a_redirect` on a busy machine. The exit code was 123 instead of 1, and the temporary directory stayed.

## Cause

The exit trap lists the running jobs and then signals them. If ffmpeg exited in between, `kill` failed, and `set -e` ended the trap.

## Fix

The trap ignores that failure. `live-stream.sh` and `demo.sh` had the same race, and then left their cluster running.

## Test

`test_hls_example.py::test_publisher_cleans_up_if_ffmpeg_exits_before_the_signal`
