"""`seguectl upgrade finalize --to 3` is interrupted with Ctrl-C while the store is slow. The operator then runs `finalize` without --to,
which is documented to stop at generation 2. With `control`, the interrupted command has no --to either."""

import signal
import subprocess
import time

from fault_helpers import is_control, run_and_print
from harness import Cluster, report_result

with Cluster(generation=1) as cluster:
    client = cluster.create_client()
    client.create_collection("products", dimension=2)
    client.insert("products", [{"id": key, "vector": [1, key]} for key in range(100)])
    cluster.run_dev("upgrade", "--older", 1, "--newer", 3, "--until", "restarted")
    for delay_seconds in (2.1, 2.7, 1.5, 3.3, 2.4, 1.8):
        cluster.run_dev("store", "--latency-ms", "600,600")
        command = [
            cluster.bin_directory / "seguectl",
            "upgrade",
            "finalize",
            "--dir",
            cluster.directory,
            "--skip-rehearsal",
            *([] if is_control else ["--to", "3"]),
        ]
        process = subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        process.stdout.readline()
        process.stdin.write("yes\n")
        process.stdin.flush()
        time.sleep(delay_seconds)
        process.send_signal(signal.SIGINT)
        process.wait()
        cluster.run_dev("store", "--reset")
        time.sleep(3)
        state = cluster.get_status()["gate"]
        print(
            f"SIGINT {delay_seconds} s after the confirmation: exit status {process.returncode}, and the gate is {state}"
        )
        if state == "proposed":
            break
        cluster.run_ctl("upgrade", "cancel")
    else:
        raise RuntimeError("no interruption has left the gate proposed")
    print(
        "".join(
            f"    {line}\n"
            for line in cluster.run_ctl("status").stdout.splitlines()
            if "gate" in line or "generation" in line.lower()[:30]
        ),
        end="",
    )
    run_and_print(cluster, "upgrade", "finalize", "--yes", "--skip-rehearsal")
    client.insert("products", [{"id": 100, "vector": [1, 1]}])
    time.sleep(3)
    status = cluster.get_status()
    if status["write_generation"] == 3:
        run_and_print(cluster, "downgrade", "--to", 1, "--yes")
    report_result(
        "generation 2, or a refusal",
        f"the gate is {status['gate']}, and the cluster writes generation {status['write_generation']}",
        status["write_generation"] == 3,
    )
