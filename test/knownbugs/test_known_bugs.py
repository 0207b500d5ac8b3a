"""Shows the known issues and the SDK defects on real processes, as expected failures.

Each script of cases/ takes BIN_DIRECTORY and BASE_PORT. It exits with status 1 if
the fault occurs, with 0 if it does not, and with another status after a setup error.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
FIRST_PORT = 26000
PORTS_PER_WORKER = 400
TIMEOUT_SECONDS = 600

CASES = [
    ("BUG-121", "java_returns_null_after_refusals"),
    ("BUG-912", "java_cannot_resend_delete_by_ids"),
    ("BUG-872", "go_upsert_changes_dynamic_values"),
    ("BUG-625", "go_get_changes_keys_of_later_upsert"),
    ("BUG-824", "go_row_with_nullable_json_is_refused"),
    ("BUG-221", "node_query_iterator_repeats_and_omits_rows"),
    ("BUG-624", "delete_by_key_with_quotes_removes_other_rows"),
    ("BUG-221", "node_query_iterator_exceeds_limit"),
    ("BUG-3525", "mixed_template_list_deletes_other_rows"),
    ("BUG-626", "node_changes_invalid_values"),
    ("BUG-626", "pymilvus_changes_invalid_values"),
    ("BUG-221", "node_query_iterator_repeats_offset"),
    ("BUG-910", "node_query_iterator_with_or_repeats_rows"),
    ("BUG-911", "node_query_iterator_follows_alias"),
    ("BUG-819", "node_field_hides_score"),
    ("BUG-860", "pymilvus_concatenated_results_lose_values"),
    ("BUG-861", "node_get_keeps_earlier_keys"),
    ("BUG-756", "orm_query_iterator_omits_extreme_keys"),
    ("BUG-1090", "node_partial_upsert_erases_omitted_field"),
    ("BUG-628", "iterators_refuse_filter_params"),
    ("BUG-221", "node_iterators_count_other_rows"),
    ("BUG-2702", "pymilvus_hybrid_search_ignores_filter"),
    ("BUG-3008", "node_ignores_second_selection"),
    ("BUG-3009", "java_discards_field_and_partition"),
    ("BUG-3013", "query_iterator_pages_by_former_key"),
    ("BUG-2832", "grant_passes_to_later_collection"),
    ("BUG-2501", "go_write_fails_after_balancer_refusal"),
    ("BUG-1140", "node_iterator_ends_after_rollback"),
]
# These faults depend on a race, a latency or a peak of memory.
INTERMITTENT_CASES = [
    ("BUG-302", "import_ends_query_node_at_low_data_limit"),
    ("BUG-3800", "paused_replica_stalls_search_iterator"),
    ("BUG-313", "interrupted_upload_on_minio_stops_log"),
    ("BUG-980", "closed_client_makes_equal_delete_fail"),
]
FIXED_CASES = [
    "node_string_keys_are_not_escaped",
    "stalled_log_reader_hangs_leader",
    "cut_off_proxy_leaves_rest_calls_hanging",
    "slow_leader_host_ejects_healthy_nodes",
    "many_shards_repeat_searches",
    "proxy_without_leader_fails_reads_after_split",
    "repaired_record_reuses_field_and_partition_ids",
    "standby_with_expired_certificate_takes_over",
    "proxy_with_expired_certificate_stays_ready",
    "clean_stop_does_not_store_log_end",
    "proxy_without_etcd_misses_new_leader",
    "owner_unreachable_for_proxies_keeps_log",
]


class BrokenPromiseError(Exception):
    """The fault of an open bug has occurred."""


@pytest.mark.xfail(raises=BrokenPromiseError, reason="open bug", strict=True)
@pytest.mark.parametrize(("bug_id", "script_name"), CASES)
def test_promise_holds(bug_id: str, script_name: str) -> None:
    run_case(bug_id, script_name)


@pytest.mark.xfail(raises=BrokenPromiseError, reason="open bug", strict=False)
@pytest.mark.parametrize(("bug_id", "script_name"), INTERMITTENT_CASES)
def test_promise_holds_in_this_run(bug_id: str, script_name: str) -> None:
    run_case(bug_id, script_name)


@pytest.mark.parametrize("script_name", FIXED_CASES)
def test_fixed_bug_does_not_recur(script_name: str) -> None:
    run_case("regression", script_name)


def run_case(bug_id: str, script_name: str) -> None:
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    command = [
        "timeout",
        str(TIMEOUT_SECONDS),
        sys.executable,
        str(Path(__file__).parent / "cases" / f"{script_name}.py"),
        str(REPOSITORY / "bin"),
        str(FIRST_PORT + worker_index * PORTS_PER_WORKER),
    ]
    environment = os.environ | {
        "AWS_EC2_METADATA_DISABLED": "true",
        "MILVUS_JAVA_LIBRARIES": str(REPOSITORY / ".cache/java/libraries"),
        "MILVUS_NODE_MODULES": str(REPOSITORY / "test/clients/node/node_modules"),
        "SEGUE_RELEASES_DIRECTORY": str(REPOSITORY / ".cache/releases"),
    }
    result = subprocess.run(
        command, env=environment, capture_output=True, text=True, check=False
    )
    if result.returncode == 1 and "FAULT PRESENT" in result.stdout:
        raise BrokenPromiseError(f"{bug_id}: {result.stdout}")
    assert result.returncode == 0, result.stdout + result.stderr
