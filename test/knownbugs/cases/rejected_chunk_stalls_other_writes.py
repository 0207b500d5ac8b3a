"""The store rejects PUTs above 1 MiB with 413, as a gateway with nginx's default limit does. One client sends a write of 2 MiB, while another sends small ones to the same log.
With `control`, the first write has 0.2 MiB."""

import sys
import threading
import time

import numpy as np
from fault_helpers import is_control
from harness import Cluster, report_result, try_call
from leads_helpers import call_rest
from store_relay import StoreRelay, create_error_response

relay, rejections = StoreRelay(int(sys.argv[2])), []


def reject_large_puts(request):
    if request.command == "PUT" and len(request.body) > 1 << 20:
        rejections.append(request.key)
        return create_error_response(413, "EntityTooLarge")


relay.intercept_request = reject_large_puts
with Cluster(
    "--log-count", 1, relay.up_flag.replace("all:", "stream:"), generation=3
) as cluster:
    client, samples, stop_event = cluster.create_client(), [], threading.Event()
    client.create_collection("orders", dimension=2, num_shards=1)
    client.create_collection("products", dimension=512, num_shards=1)

    def send_small_writes():
        for key in range(2000):
            start_time = time.time()
            response = call_rest(
                cluster.base_port,
                "entities/upsert",
                collectionName="orders",
                data=[{"id": key, "vector": [1, 1]}],
            )
            samples.append(
                (time.time() - start_time, response.get("message", "")[:150])
            )
            if stop_event.wait(0.05):
                break

    thread = threading.Thread(target=send_small_writes)
    thread.start()
    start_time = time.time()
    rows = [
        {"id": key, "vector": vector}
        for key, vector in enumerate(
            np.random.default_rng(0).random(
                (100 if is_control else 1000, 512), dtype=np.float32
            )
        )
    ]
    result = try_call(client.insert, "products", rows, timeout=40)
    print(
        f"the large write: {str(result)[:260]} after {time.time() - start_time:.1f} s; {len(rejections)} rejected PUTs"
    )
    time.sleep(3)
    stop_event.set()
    thread.join()
    errors, max_seconds = (
        [message for _, message in samples if message],
        max(duration for duration, _ in samples),
    )
    report_result(
        "the other collection's small writes succeed within 3 s",
        f"{len(errors)} of {len(samples)} failed {errors[:1]}, and the slowest took {max_seconds:.1f} s",
        bool(errors) or max_seconds > 3,
    )
