"""Times plain Strong searches and search iterators, each in its own thread, while one of two query nodes is paused for 3 s.
The control has no pause."""
import os
import signal
import sys
import threading
import time

from harness import Cluster, measure_latency, report_result

with Cluster("--proxies", 1, "--coordinators", 1, "--query-nodes", 2, "--data-nodes", 1, generation=3) as cluster:
    client = cluster.create_client()
    client.create_collection("items", 2, metric_type="L2", consistency_level="Strong", num_shards=2)

    def write_rows():
        client.upsert("items", [{"id": key, "vector": [key, 0]} for key in range(900)])

    write_rows()
    client.flush("items")
    time.sleep(3)
    running = client.search_iterator("items", [[0, 0]], batch_size=1)
    running.next()
    functions = {"search": lambda: client.search("items", [[0, 0]]), "later_page": running.next, "write": write_rows,
                 "first_page": lambda: client.search_iterator("items", [[0, 0]], batch_size=9).next()}
    pid = cluster.get_node("query-2")["pid"]
    if "control" not in sys.argv[3:]:
        threading.Timer(1, os.kill, (pid, signal.SIGSTOP)).start()
        threading.Timer(4, os.kill, (pid, signal.SIGCONT)).start()
    results = measure_latency(functions, 5)
    report_result("no call above 1.5 s", results, any(result["max_ms"] > 1500 for result in results.values()))
