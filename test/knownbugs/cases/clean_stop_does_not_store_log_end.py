"""A clean stop does not store the log's end, so the later loss of the last chunks is silent. With `control`, the stop is 5 s after the writes."""

import threading
import time

from fault_helpers import is_control, list_object_keys, query_keys, run_and_print
from harness import Cluster, report_result, try_call
from objects import Bucket, insert_rows

with Cluster("--log-count", 1) as cluster:
    client, bucket = cluster.create_client(), Bucket(cluster)
    client.create_collection("products", dimension=2)
    insert_rows(client, "products", 0, 5)
    time.sleep(3)
    chunk_count = len(list_object_keys(bucket, "logs/0/"))
    insert_rows(client, "products", 5, 3)
    time.sleep(5 if is_control else 0)
    cluster.run_dev("down")
    for path in sorted((cluster.bucket_directory / "logs/0").iterdir())[chunk_count:]:
        path.unlink()
    # `up` stops the cluster if a damaged log keeps it from serving, so it runs during the check.
    start_thread = threading.Thread(
        target=cluster.run_dev, args=("up", "--timeout", "40s"), kwargs={"check": False}
    )
    start_thread.start()
    start_thread.join(10)
    keys = try_call(lambda: query_keys(cluster.create_client(), "products", 5))
    check_status = run_and_print(cluster, "check").returncode
    run_and_print(cluster, "repair", "--yes")
    start_thread.join()
report_result(
    "8 keys, or a failed check",
    f"{keys}; check exits with {check_status}",
    keys != list(range(8)) and check_status == 0,
)
