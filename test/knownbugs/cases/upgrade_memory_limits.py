"""A SupervisedDeployment in which each node has its own SEGUE_MEMORY_LIMIT_FILE."""

import time

import numpy as np
from upgrade_supervisor import SupervisedDeployment


class LimitedDeployment(SupervisedDeployment):
    def set_memory_limit(self, node_id, limit_bytes):
        (self.directory / "next-limit").write_text(str(limit_bytes))
        (self.directory / "next-limit").rename(self.directory / f"{node_id}.limit")

    def start_process(self, process_id, command):
        if process_id in self.nodes:
            if not (self.directory / f"{process_id}.limit").exists():
                self.set_memory_limit(process_id, 4 << 30)
            command = [
                "env",
                f"SEGUE_MEMORY_LIMIT_FILE={self.directory / process_id}.limit",
                *command,
            ]
        super().start_process(process_id, command)

    def get_node_status(self, node_id):
        return next(
            node for node in self.get_status()["nodes"] if node["id"] == node_id
        )

    def insert_rows(self, collection, row_count, shard_count, dimension=128):
        client = self.create_client()
        client.create_collection(
            collection, dimension=dimension, metric_type="L2", num_shards=shard_count
        )
        vectors = np.random.default_rng(1).standard_normal(
            (row_count, dimension), dtype=np.float32
        )
        for start in range(0, row_count, 10000):
            client.insert(
                collection,
                [
                    {"id": key, "vector": vectors[key]}
                    for key in range(start, min(start + 10000, row_count))
                ],
            )
        client.flush(collection)
        for _ in range(3):
            time.sleep(1)
            self.wait_for_status(
                lambda status: (
                    not status["running_task_count"]
                    and not status["pending_index_row_count"]
                ),
                120,
            )
