"""A proxy is cut off from the cluster while REST calls arrive. It closes its gRPC connections after about 5 s, so that clients use another proxy.
With `control`, it is not cut off."""

import concurrent.futures
import time

from fault_helpers import is_control
from harness import Cluster, report_result, try_call
from leads_helpers import call_rest, get_public_port

with (
    Cluster("--relay", generation=3) as cluster,
    concurrent.futures.ThreadPoolExecutor(8) as pool,
):
    client, port = cluster.create_client(), get_public_port(cluster, "proxy-2")
    client.create_collection("products", dimension=2)

    def measure_call(path, **body):
        start_time = time.time()
        response = try_call(
            call_rest, port, "entities/" + path, collectionName="products", **body
        )
        return round(time.time() - start_time, 1), str(response)[:130]

    calls = {
        "search": {"data": [[1, 1]]},
        "upsert": {"data": [{"id": 1, "vector": [1, 1]}]},
    }
    [measure_call(path, **body) for path, body in calls.items()]
    if not is_control:
        cluster.run_dev("node", "partition", "proxy-2")
    futures = {
        f"{path} at 0 s": pool.submit(measure_call, path, **body)
        for path, body in calls.items()
    }
    time.sleep(10)
    futures |= {
        f"{path} at 10 s": pool.submit(measure_call, path, **body)
        for path, body in calls.items()
    }
    results = {name: future.result() for name, future in futures.items()}
    [print(name, result) for name, result in results.items()]
    max_seconds = max(seconds for seconds, _ in results.values())
    report_result(
        "every call is answered within 8 s, with an error if necessary",
        f"the slowest took {max_seconds} s",
        max_seconds > 8,
    )
