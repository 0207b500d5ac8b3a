"""An import ends a query node whose RLIMIT_DATA is 200 MiB. The control has 600 MiB."""

import resource
import sys

import numpy as np
from harness import Cluster, report_result

NODE_IDS = ("query-1", "query-2")
DATA_LIMIT_BYTES = (600 if "control" in sys.argv[3:] else 200) << 20
ROW_COUNT, DIMENSION = 3_000_000, 8

with Cluster("--query-cores=4") as cluster:
    for node_id in NODE_IDS:
        pid = cluster.get_node(node_id)["pid"]
        resource.prlimit(pid, resource.RLIMIT_DATA, (DATA_LIMIT_BYTES,) * 2)
    path = cluster.directory / "rows.npy"
    np.save(path, np.random.default_rng(0).random((ROW_COUNT, DIMENSION), np.float32))
    flags = ["--collection=products", "--create", "--shards=16", "--timeout=100s"]
    result = cluster.run_ctl("import", path, *flags, check=False)
    assert cluster.create_client().has_collection("products"), result.stderr
    crashed_ids = [
        node_id for node_id in NODE_IDS if "fatal error:" in cluster.read_log(node_id)
    ]
    report_result("no crash", f"crashed nodes: {crashed_ids}", bool(crashed_ids))
