"""Runs the programs that use the Go client and the Node SDK."""

import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from local_cluster import BIN_DIRECTORY, LocalCluster

COMMANDS = {
    "go": [str(BIN_DIRECTORY / "go-client-test")],
    "node": ["node", str(Path(__file__).parents[1] / "node" / "workload.js")],
}
TIMEOUT_SECONDS = 120


class Program:
    """A process that prints a line after each checked step."""

    def __init__(self, process: subprocess.Popen[bytes], log_path: Path) -> None:
        self.process = process
        self.log_path = log_path

    def count_steps(self) -> int:
        return self.log_path.read_text().count("step finished")

    def get_output(self) -> str:
        return self.log_path.read_text().replace("step finished\n", "")[-4000:]

    def wait_for_steps(self, step_count: int) -> None:
        expected_count = self.count_steps() + step_count
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while self.count_steps() < expected_count:
            assert self.process.poll() is None, self.get_output()
            assert time.monotonic() < deadline, self.get_output()
            time.sleep(0.02)


@contextmanager
def run_program(
    language: str, cluster: LocalCluster, log_directory: Path
) -> Iterator[Program]:
    """Repeats the program's step during the block, and checks its exit status."""
    log_path = log_directory / f"{language}.log"
    command = [
        *COMMANDS[language],
        cluster.read_state()["endpoint"],
        f"{language}_rows",
    ]
    with (
        log_path.open("wb") as log,
        subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=log, stderr=log
        ) as process,
    ):
        try:
            program = Program(process, log_path)
            program.wait_for_steps(1)
            yield program
            process.communicate(timeout=TIMEOUT_SECONDS)
            assert process.returncode == 0, program.get_output()
        finally:
            process.kill()
