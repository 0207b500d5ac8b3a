"""Runs the commands of examples/shop."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import COMMAND_TIMEOUT_SECONDS, start_cluster

pytest.importorskip("onnxruntime", reason="it is installed only beside pymilvus 3")

SHOP_PATH = Path(__file__).parents[3] / "examples" / "shop" / "shop.py"


def test_sample_shop(tmp_path: Path) -> None:
    with start_cluster(tmp_path, 3, "--secure") as cluster:
        state = cluster.read_state()
        command = [sys.executable, str(SHOP_PATH), "--tls-ca", state["ca_file"]]
        command += ["--uri", f"https://{state['endpoint']}"]
        operator, storefront = state["token"], "storefront:example-password"

        def run_shop(token: str, *arguments: str) -> list[str]:
            return subprocess.run(
                [*command, *arguments],
                env={**os.environ, "SEGUE_TOKEN": token},
                capture_output=True,
                check=True,
                text=True,
                timeout=COMMAND_TIMEOUT_SECONDS,
            ).stdout.splitlines()

        assert run_shop(operator, "load") == ["loaded 960 variants"]
        run_shop(operator, "add-storefront", "example-password")
        lines = run_shop(storefront, "search", "what to wear in a downpour")
        assert any("rain jacket" in line for line in lines), lines
        model_codes = {line.split()[5] for line in lines}
        assert len(model_codes) == len(lines) == 5, lines

        first_line = run_shop(storefront, "search", "BX101")[0]
        assert "Brisk BX101 hiking boots" in first_line
        variant_id = first_line.split()[0]
        run_shop(operator, "update", variant_id, "--price", "0.5")
        with pytest.raises(subprocess.CalledProcessError) as refusal:
            run_shop(storefront, "update", variant_id, "--price", "0.1")
        assert "permission denied" in refusal.value.stderr

        search = ["search", "boots", "--max-price", "1", "--brand"]
        lines = run_shop(storefront, *search, "brisk")
        assert [line.split()[:2] for line in lines] == [[variant_id, "0.50"]]
        assert run_shop(storefront, *search, "corvo") == []

        run_shop(operator, "add-ratings")
        search = ["search", "boots", "--min-rating", "4"]
        assert run_shop(storefront, *search) == []
        run_shop(operator, "update", variant_id, "--rating", "4.5")
        lines = run_shop(storefront, *search)
        assert [line.split()[:2] for line in lines] == [[variant_id, "0.50"]]
