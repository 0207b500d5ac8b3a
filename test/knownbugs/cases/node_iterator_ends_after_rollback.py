"""Node's search iterator has read a page that ends among equal scores, when its proxy is
rolled back to d58eb88. The control restarts the proxy on the same build."""

import os
import pathlib
import sys
import tempfile

from harness import Cluster, report_result
from sdk_runner import run_node_program

SOURCE = """
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
const run = require('util').promisify(require('child_process').execFile);
const client = new MilvusClient({address: process.argv[2]});
const [link, target, ...restart] = process.argv.slice(3);
(async () => {
  const keys = [], request = {collection_name: 'ties', data: [0, 0], batchSize: 2, output_fields: ['id']};
  for await (const page of await client.searchIterator(request)) {
    if (!keys.length) {
      await run('ln', ['-sf', target, link]);
      await run(restart[0], restart.slice(1));
    }
    keys.push(...page.map(hit => Number(hit.id)));
  }
  return keys;
})().then(keys => { console.log(JSON.stringify(keys)); process.exit(0); });
"""
current = pathlib.Path(sys.argv[1]).resolve()
previous = pathlib.Path(os.environ["SEGUE_RELEASES_DIRECTORY"]) / "d58eb88" / "bin"
target = (current if "control" in sys.argv[3:] else previous) / "segue-gen1"

with tempfile.TemporaryDirectory() as links:
    for name in "segue", "segue-gen1":
        pathlib.Path(links, name).symlink_to(current / name)
    with Cluster("--bin-dir", links, "--proxies", 1, generation=1) as cluster:
        client, expected = cluster.create_client(), [1, 2, 3, 4, 5]
        client.create_collection(
            "ties", 2, metric_type="L2", consistency_level="Strong"
        )
        client.insert("ties", [{"id": key, "vector": [1, 1]} for key in expected])
        restart = [current / "segue-dev", "node", "restart", "proxy-1"]
        arguments = [
            f"{links}/segue-gen1",
            target,
            *restart,
            "--dir",
            cluster.directory,
        ]
        keys = run_node_program(cluster, SOURCE, *map(str, arguments))
        assert keys, "the iterator has returned no page"
        report_result(expected, keys, keys != expected)
