"""What the logs of storage nodes show about the origin of requests."""

import os
import re

from harness.gateway import Gateway
from harness.processes import wait_until


def read_node_logs(cluster):
    return "".join(cluster.get_log_path(node).read_text() for node in cluster.nodes)


def test_slow_chunks_and_parts_name_their_s3_request(start_cluster):
    def start_gateway():
        """A node logs only 20 records in 10 s."""
        cluster.kill_daemons(cluster.nodes)
        cluster.start_daemons(cluster.nodes)
        cluster.wait_until_healthy()
        return Gateway(cluster).create_client()

    def wait_for_records(response, operation, expected_records):
        """Returns all records of `operation`. A node writes its log asynchronously."""
        request_id = response["ResponseMetadata"]["RequestId"]
        pattern = rf"operation={operation} .* (object=.*) id={request_id} "

        def find_records():
            return set(re.findall(pattern, read_node_logs(cluster)))

        wait_until(lambda: find_records() >= expected_records, repr(expected_records))
        return find_records()

    cluster = start_cluster("--set=node.slow_request_threshold=0s", monitor_count=1, node_count=1)
    s3 = start_gateway()
    source = {"Bucket": "default", "Key": "source"}
    response = s3.put_object(**source, Body=os.urandom(3 << 19))
    records = {'object="source"', 'object="source" record=upload', 'object="source" record=chunk-0',
               'object="source" record=chunk-1'}
    assert wait_for_records(response, "put", records) == records
    response = s3.get_object(**source, Range="bytes=1048576-1048580")
    response["Body"].read()
    records = {'object="source"', 'object="source" record=chunk-1'}
    assert wait_for_records(response, "get", records) == records
    upload = {"Bucket": "default", "Key": "copy"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]

    response = start_gateway().upload_part_copy(
        **upload, PartNumber=7, CopySource="default/source", CopySourceRange="bytes=0-9")
    wait_for_records(response, "get", {'object="source" record=chunk-0'})
    wait_for_records(response, "put", {'object="copy" record=part-7'})


def test_nodes_log_bulk_deletions_of_every_interface(start_cluster):
    cluster = start_cluster(monitor_count=1, node_count=1)
    gateway = Gateway(cluster)
    s3 = gateway.create_client()
    for prefix in ("native", "s3"):
        for index in range(5):
            s3.put_object(Bucket="default", Key=f"{prefix}/{index}")
    cluster.run_cli("delete", "default/native/", "--prefix")
    s3.delete_objects(Bucket="default",
                      Delete={"Objects": [{"Key": f"s3/{index}"} for index in range(5)]})
    for key_name, prefix in ((r"\w+", "native/"), (gateway.credentials.access_key, "s3/")):
        pattern = f'bulk deletion key="{key_name}" pool="default" prefix="{prefix}" object_count=5 '
        wait_until(lambda: re.search(pattern, read_node_logs(cluster)), pattern)
