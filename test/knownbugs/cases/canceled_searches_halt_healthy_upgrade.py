"""A storefront cancels one search in four, as search-as-you-type does, during `seguectl upgrade run`.

With `feed`, it cancels none, and one price update in four names a product that does not exist. `control` has neither.
"""

import asyncio
import random
import sys
import threading
import time
import urllib.request

from harness import Cluster, report_result
from pymilvus import AsyncMilvusClient

variant = sys.argv[3] if sys.argv[3:] else "cancel"


def read_failure_count(cluster):
    failure_count = 0
    for node in cluster.read_config()["nodes"]:
        if node["role"] == "proxy":
            arguments = [
                part for argument in node["command"] for part in argument.split("=", 1)
            ]
            text = (
                urllib.request.urlopen(
                    f"http://{arguments[arguments.index('--http-listen') + 1]}/metrics",
                    timeout=10,
                )
                .read()
                .decode()
            )
            failure_count += sum(
                float(line.split()[-1])
                for line in text.splitlines()
                if line.startswith("segue_proxy_request_failures_total")
            )
    return int(failure_count)


async def run_storefront():
    client, duration = AsyncMilvusClient(f"http://127.0.0.1:{cluster.base_port}"), 0.005
    for index in range(20000):
        if stop_event.is_set():
            break
        start_time = time.time()
        search = asyncio.ensure_future(
            client.search(
                "products",
                [random.choice(vectors).tolist()],
                limit=24,
                group_by_field="price",
                group_size=2,
                timeout=30,
            )
        )
        try:
            if variant == "cancel" and index % 4 == 3:
                await asyncio.sleep(random.uniform(0.2, 0.8) * duration)
                search.cancel()
                continue
            await search
            duration = 0.9 * duration + 0.1 * min(time.time() - start_time, 0.05)
            if index % 8 == 0:
                key = 10**9 if variant == "feed" and index % 32 == 0 else index
                await client.upsert(
                    "products",
                    [{"id": key, "category": "sale"}],
                    partial_update=True,
                    timeout=30,
                )
            counts["succeeded"] += 1
        except Exception as error:  # noqa: BLE001
            counts[
                "refused as invalid" if "no row has its key" in str(error) else "failed"
            ] += 1
    await client.close()


with Cluster("--query-nodes", 2, "--data-nodes", 2, generation=2) as cluster:
    vectors = cluster.import_rows("products", 20000, 128)
    stop_event, counts = (
        threading.Event(),
        {"succeeded": 0, "refused as invalid": 0, "failed": 0},
    )
    storefront = threading.Thread(
        target=asyncio.run, args=(run_storefront(),), daemon=True
    )
    storefront.start()
    time.sleep(5)
    failure_count = read_failure_count(cluster)
    inventory = cluster.directory / "nodes.txt"
    inventory.write_text(
        "".join(
            f"{node['id']} {node['role']}\n" for node in cluster.read_config()["nodes"]
        )
    )
    command = f"flock -o {inventory} {cluster.bin_directory}/segue-dev node restart $NODE_ID --generation $GENERATION --dir {cluster.directory}"
    result = cluster.run_ctl(
        "upgrade",
        "run",
        "--inventory",
        inventory,
        "--restart-command",
        command,
        "--canary-duration",
        "10s",
        "--max-search-p99",
        "0",
        "--timeout",
        "100s",
        check=False,
    )
    stop_event.set()
    storefront.join(40)
    if (
        counts["failed"]
        or not counts["succeeded"]
        or result.returncode
        and "requests of the last" not in result.stderr
    ):
        raise RuntimeError(
            f"the run is not comparable: {counts}, {result.stderr[-400:]}"
        )
    report_result(
        "the upgrade succeeds, and segue_proxy_request_failures_total is 0 before it",
        f"status {result.returncode} {result.stderr.strip()[:120]!r}; {failure_count} failures before it; the client's awaited calls: {counts}",
        result.returncode != 0 or failure_count > 0,
    )
