# S3-22: pipelined data hid a client's close

Found by a model tester of the clients. A client pipelined a playlist and a segment of 1 MiB to a paused gateway, and
closed. The playlist then replaced a later put, for 24 of 24 keys. So did a put with a pipelined request and a TLS
close_notify behind it, 20 of 20 times.

## Cause

The FIN waited in the client's kernel, behind the data that exceeded the receive window. The check for the alert
peeks at one byte. So both writes had the tolerance of an open connection, 0.5 s.

## Fix

That tolerance is gone ([S3-4](S3-4.md)). A streaming upload with unread input behind it counts as closed. Any other
write with unread TLS input replaces only a version that began before the connection's last input, which such an
alert would be.

Decrypting all the input to find the alert was rejected: each read opens the receive window, so the buffer would have
no bound.

Without the tolerance, a put got 503 after a failover if an earlier upload had waited in a pipeline: the upload
counted from the connection's last input, which followed the put. A plain socket now notes when it first sees unread
input. Over TLS the put is still refused.

Cost: such a write gets 503 if another connection wrote its key within about 10 ms before that input.

## Test

`test_s3_connections.py::test_data_behind_an_upload_does_not_hide_its_close`,
`test_data_behind_a_queued_upload_does_not_refuse_a_later_put`,
`test_request_behind_a_put_does_not_hide_a_close_notify` and
`OverlappingWrites.PutBeforeUnreadTlsInputDoesNotReplaceALaterOne`
