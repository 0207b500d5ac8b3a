"""A stream node is drained, as in each planned restart. A bucket outage begins just after its log has moved, at the new owner's PUT of bucket-names/~log-owners.
Both stream nodes, the coordinators and etcd stay up. With `control`, the outage begins 2 s later. With `ends`, it begins at the new owner's first PUT of the stored end."""

import sys
import threading
import time

from fault_helpers import find_log_owner, is_control
from harness import Cluster, count_rows, report_result, try_call
from store_relay import StoreRelay, create_error_response

relay, outage_started, armed = (
    StoreRelay(int(sys.argv[2])),
    threading.Event(),
    threading.Event(),
)
trigger_prefix = (
    "shadows/log-ends/" if "ends" in sys.argv[3:] else "bucket-names/~log-owners"
)


def start_outage(request):
    if (
        armed.is_set()
        and request.command == "PUT"
        and request.key.startswith(trigger_prefix)
    ):
        armed.clear()
        threading.Timer(
            2, outage_started.set
        ).start() if is_control else outage_started.set()
    if outage_started.is_set():
        return create_error_response(503, "ServiceUnavailable")


relay.intercept_request = start_outage
with Cluster(relay.up_flag, "--log-count", 1, generation=3) as cluster:
    client = cluster.create_client()
    client.create_collection("products", dimension=2)
    client.insert("products", [{"id": key, "vector": [key, 1]} for key in range(100)])
    cluster.run_dev("store", "--latency-ms", "20,60")
    time.sleep(5)
    owner_id = find_log_owner(cluster)
    armed.set()
    print(
        "drain:",
        cluster.run_ctl(
            "node", "drain", owner_id, "--timeout", "5s", check=False
        ).stdout.strip(),
    )
    assert outage_started.wait(10), f"the new owner has not written {trigger_prefix}"
    results = {}
    for delay_seconds in (6, 10):
        time.sleep(delay_seconds)
        for level in ("Bounded", "Strong"):
            results[len(results), level] = try_call(
                lambda level=level: len(
                    client.search(
                        "products",
                        [[1, 1]],
                        limit=10,
                        consistency_level=level,
                        timeout=3,
                    )[0]
                )
            )
    outage_started.clear()
    print("count after the outage:", try_call(count_rows, client, "products"))
    for node_id in ("stream-1", "stream-2"):
        print(*cluster.read_log(node_id).splitlines()[-4:], sep="\n")
    report_result(
        "each search returns 10 hits during the outage",
        {key: str(value)[:110] for key, value in results.items()},
        any(result != 10 for result in results.values()),
    )
