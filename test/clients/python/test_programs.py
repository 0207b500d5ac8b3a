"""Checks the Go client and the Node SDK."""

from pathlib import Path

import pytest
from local_cluster import LocalCluster
from programs import COMMANDS, run_program


@pytest.mark.parametrize("language", COMMANDS)
def test_sdk_agrees_with_its_model(
    cluster: LocalCluster, language: str, tmp_path: Path
) -> None:
    with run_program(language, cluster, tmp_path) as program:
        program.wait_for_steps(3)
