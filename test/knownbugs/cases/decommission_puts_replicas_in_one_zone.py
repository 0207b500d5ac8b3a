"""Eight of twelve query nodes in two zones are decommissioned, four in each zone. With `control`, two are."""

import time

from fault_helpers import is_control, wait_until
from harness import Cluster, report_result

with Cluster(
    "--zones", 2, "--query-nodes", 12, "--server-env=GOMAXPROCS=2", generation=3
) as cluster:
    client = cluster.create_client()
    for index in range(6):
        client.create_collection(f"products_{index}", dimension=2, num_shards=4)
        client.insert(
            f"products_{index}",
            [{"id": key, "vector": [1, key]} for key in range(500 * (index + 1))],
        )
        client.flush(f"products_{index}")
    wait_until(
        lambda: (
            not (status := cluster.get_status())["zone_risks"]
            and not status["under_replicated_shard_count"]
        ),
        "spread over the zones",
    )
    leaving_ids = [f"query-{number}" for number in range(11 if is_control else 5, 13)]
    cluster.run_ctl("node", "decommission", *leaving_ids, "--timeout", "90s")
    risks, start_time = cluster.get_status()["zone_risks"], time.time()
    wait_until(
        lambda: not cluster.get_status()["zone_risks"], "end of the zone risks", 90
    )
    print(f"the risks have ended {time.time() - start_time:.1f} s after the command")
    report_result("no zone risk when the command returns", risks, bool(risks))
