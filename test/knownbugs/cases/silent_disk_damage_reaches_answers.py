"""Bits flip on the disk under a cache file, and the node reads them after an eviction from the page cache. Strong reads return
wrong vectors until the next verification pass. Needs root, for a loop mount in a private namespace. With `control`, no bit flips."""

import contextlib
import ctypes
import os
import pathlib
import subprocess
import sys
import tempfile
import time

import numpy as np
from fault_helpers import is_control
from harness import Cluster, report_result, try_call

ROW_COUNT, DIMENSION, BLOCK_BYTES = 20000, 64, 4096
SYS_PROCESS_MADVISE, MADV_PAGEOUT = 440, 21

if "SEGUE_HAS_MOUNT_NAMESPACE" not in os.environ:
    subprocess.run(["unshare", "--mount", "true"], check=True)
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        {**os.environ, "SEGUE_HAS_MOUNT_NAMESPACE": "1"},
    )


def evict_mapped_files(pid, directory):
    """Has the effect of memory pressure on the files in directory that pid has mapped."""
    libc, descriptor = ctypes.CDLL(None, use_errno=True), os.pidfd_open(pid)
    for line in pathlib.Path(f"/proc/{pid}/maps").read_text().splitlines():
        if str(directory) in line:
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            if (
                libc.syscall(
                    SYS_PROCESS_MADVISE,
                    descriptor,
                    (ctypes.c_size_t * 2)(start, end - start),
                    ctypes.c_size_t(1),
                    MADV_PAGEOUT,
                    0,
                )
                < 0
            ):
                raise OSError(ctypes.get_errno(), "process_madvise failed")
    os.close(descriptor)


def flip_sign_bits(image_path, vectors):
    """Negates the first element of each copy of vectors in the disk image."""
    with open(image_path, "r+b") as image:
        contents = image.read()
        for vector in vectors:
            offset = contents.index(vector.tobytes())
            while offset >= 0:
                os.pwrite(
                    image.fileno(), bytes([contents[offset + 3] ^ 0x80]), offset + 3
                )
                offset = contents.find(vector.tobytes(), offset + 1)


with (
    tempfile.TemporaryDirectory(prefix="segue-disk-") as disk_directory,
    contextlib.ExitStack() as stack,
):
    image_path, mount_directory = (
        pathlib.Path(disk_directory, "disk.img"),
        pathlib.Path(disk_directory, "mount"),
    )
    mount_directory.mkdir()
    subprocess.run(
        ["mkfs.ext4", "-q", "-b", str(BLOCK_BYTES), image_path, "256M"],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    subprocess.run(["mount", "-o", "loop", image_path, mount_directory], check=True)
    stack.callback(subprocess.run, ["umount", mount_directory])
    cluster = stack.enter_context(
        Cluster(
            "--query-nodes",
            1,
            "--replicas",
            1,
            f"--server-flag=query:--cache-dir={mount_directory}/cache",
        )
    )
    client = cluster.create_client()
    vectors = cluster.import_rows("products", ROW_COUNT, DIMENSION, shard_count=1)
    client.flush("products")
    cluster.wait_until_idle()
    keys, wrong_durations = list(range(1000, ROW_COUNT, 1000)), []
    # The first round ends with a verification pass, so the later ones have the whole interval between two passes.
    for round_index in range(3):
        subprocess.run(["sync", "--file-system", mount_directory], check=True)
        if not is_control:
            flip_sign_bits(image_path, vectors[keys])
        evict_mapped_files(cluster.get_node("query-1")["pid"], mount_directory)
        start_time, wrong_seconds = time.time(), None
        while time.time() < start_time + 25:
            rows = try_call(
                client.get,
                "products",
                keys,
                output_fields=["vector"],
                consistency_level="Strong",
                timeout=5,
            )
            if not isinstance(rows, str):
                if len(rows) == len(keys) and all(
                    np.array_equal(np.float32(row["vector"]), vectors[row["id"]])
                    for row in rows
                ):
                    break
                wrong_seconds = round(time.time() - start_time, 2)
            time.sleep(0.1)
        wrong_durations.append(wrong_seconds)
    report_result(
        "the stored vectors, or an error",
        f"seconds of wrong vectors in each round: {wrong_durations}",
        any(seconds is not None for seconds in wrong_durations),
    )
