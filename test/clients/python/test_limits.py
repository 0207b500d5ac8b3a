"""Checks the stated limits, and a proxy's memory under concurrent large requests."""

import re
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

import grpc
import pytest
from local_cluster import start_cluster
from pymilvus import MilvusClient, MilvusException
from pymilvus.grpc_gen import milvus_pb2

MIB = 1 << 20
CLIENT_COUNT = 64
REQUEST_BYTES = 48 * MIB
BUDGET_BYTES = 256 * MIB


def test_requests_beyond_a_limit_are_refused(client: MilvusClient, name: str) -> None:
    with pytest.raises(MilvusException, match="32768"):
        client.create_collection(name, dimension=32769)
    client.create_collection(name, dimension=2)
    with pytest.raises(MilvusException, match="16384"):
        client.search(name, [[1.0, 0.0]], limit=16385)
    with pytest.raises(MilvusException, match="nq is 16385"):
        client.search(name, [[1.0, 0.0]] * 16385)
    with pytest.raises(MilvusException, match="128"):
        client.query(name, "(" * 1000 + "id > 0" + ")" * 1000)
    with pytest.raises(MilvusException, match="filter.*limit"):
        client.query(name, "id > 0" + " " * (16 * MIB))
    with pytest.raises(grpc.RpcError, match="the limit is 67108864"):
        client.query(name, "id > 0" + " " * (64 * MIB))


def send_grpc(address: str, body: bytes) -> str:
    options = [("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0)]
    with grpc.insecure_channel(address, options) as channel:
        try:
            channel.unary_unary("/milvus.proto.milvus.MilvusService/Insert")(body, 60)
        except grpc.RpcError as error:
            return error.code().name
    return "OK"


def send_rest(address: str, body: bytes) -> int:
    with closing(HTTPConnection(address, timeout=60)) as connection:
        try:
            connection.request("POST", "/v2/vectordb/entities/insert", body)
        except ConnectionError:
            pass  # The proxy has answered and closed the connection without reading the body.
        return connection.getresponse().status


def read_peak_rss(pid: int) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s+(\d+) kB", status)[0]) * 1024


@pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")
def test_concurrent_large_requests_stay_within_the_memory_limit(tmp_path: Path) -> None:
    flag = f"--server-flag=proxy:--max-request-memory-bytes={BUDGET_BYTES}"
    with start_cluster(tmp_path, 2, flag) as cluster:
        state = cluster.read_state()
        address = state["proxies"][0]
        [pid] = [n["pid"] for n in state["nodes"] if address in " ".join(n["command"])]
        client = MilvusClient(f"http://{address}", timeout=60)
        client.create_collection("products", dimension=2)
        # These bodies are read and decoded whole, and then fail validation.
        request = milvus_pb2.InsertRequest(collection_name="products", num_rows=1)
        request.fields_data.add().scalars.json_data.data.append(b"0" * REQUEST_BYTES)
        grpc_body = request.SerializeToString()
        rest_body = b'{"collectionName":"products","data":[%s]}' % (
            b" " * REQUEST_BYTES
        )

        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            addresses = [address] * 3 * CLIENT_COUNT
            codes = executor.map(send_grpc, addresses, [grpc_body] * len(addresses))
            assert client.search("products", [[1.0, 0.0]]) == [[]]
            assert Counter(codes).keys() == {"OK", "UNAVAILABLE"}
            statuses = executor.map(send_rest, addresses, [rest_body] * len(addresses))
            assert Counter(statuses).keys() == {200, 503}
        # Each pair of bytes is an empty column, which takes over 100 bytes when decoded.
        assert send_grpc(address, b"\x2a\x00" * (16 * MIB)) == "RESOURCE_EXHAUSTED"
        assert (send_grpc(address, grpc_body), send_rest(address, rest_body)) == (
            "OK",
            200,
        )
        client.close()

        peak_bytes = read_peak_rss(pid)
        print(f"peak RSS: {peak_bytes // MIB} MiB")
        # The 3 GiB that the clients offer at once would exceed this. The margin covers garbage.
        assert peak_bytes < 4 * BUDGET_BYTES + 256 * MIB
