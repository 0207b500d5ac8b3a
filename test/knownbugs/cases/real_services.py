"""A Deployment on MinIO or SeaweedFS, and on etcd. The programs minio, weed, etcd and etcdctl are taken from PATH."""

import json
import os
import subprocess
import sys
import time
import urllib.request

import boto3
import botocore.config
from deployment import Deployment
from harness import try_call

ACCESS_KEY, SECRET_KEY = "segue", "segue-test-secret"
os.environ.update(
    AWS_EC2_METADATA_DISABLED="true",
    MINIO_ROOT_USER=ACCESS_KEY,
    MINIO_ROOT_PASSWORD=SECRET_KEY,
    MINIO_UPDATE="off",
    MINIO_BROWSER="off",
    MINIO_CALLHOME_ENABLE="off",
)


class RealDeployment(Deployment):
    """store_kind is "emulator", "minio" or "seaweedfs". With etcd_member_count=0, etcd is that of segue-dev."""

    def __init__(
        self,
        store_kind="emulator",
        is_versioned=False,
        etcd_member_count=0,
        etcd_flags=(),
    ):
        super().__init__(
            ",".join(
                f"127.0.0.1:{int(sys.argv[2]) + 40 + index}"
                for index in range(etcd_member_count)
            )
        )
        self.store_kind, self.is_versioned, self.etcd_member_count, self.etcd_flags = (
            store_kind,
            is_versioned,
            etcd_member_count,
            list(etcd_flags),
        )
        self.s3 = boto3.client(
            "s3",
            endpoint_url="http://" + self.get_address(1),
            aws_access_key_id=ACCESS_KEY,
            aws_secret_access_key=SECRET_KEY,
            region_name="us-east-1",
            config=botocore.config.Config(
                retries={"total_max_attempts": 1},
                s3={"addressing_style": "path"},
                request_checksum_calculation="when_required",
            ),
        )

    def __enter__(self):
        try:
            super().__enter__()
            for index in range(self.etcd_member_count):
                self.start_etcd_member(index)
            if self.store_kind != "emulator":
                self.create_bucket()
        except BaseException:
            self.__exit__()
            raise
        return self

    def start_process(self, process_id, command):
        super().start_process(
            process_id,
            self.build_store_command()
            if process_id == "store" and self.store_kind != "emulator"
            else command,
        )

    def build_store_command(self):
        store_directory, port = self.directory / "store", self.base_port
        store_directory.mkdir(exist_ok=True)
        if self.store_kind == "minio":
            return [
                "minio",
                "server",
                "--quiet",
                "--address",
                self.get_address(1),
                "--certs-dir",
                self.directory / "certs",
                store_directory,
            ]
        identity = {
            "name": "segue",
            "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}],
            "actions": ["Admin", "Read", "Write", "List"],
        }
        (self.directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        return [
            "weed",
            "-logtostderr",
            "server",
            f"-dir={store_directory}",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
            f"-master.port={port + 50}",
            f"-master.port.grpc={port + 51}",
            f"-volume.port={port + 52}",
            f"-volume.port.grpc={port + 53}",
            f"-filer.port={port + 54}",
            f"-filer.port.grpc={port + 55}",
            "-s3",
            f"-s3.port={port + 1}",
            f"-s3.port.grpc={port + 56}",
            "-s3.port.iceberg=0",
            f"-s3.config={self.directory}/s3.json",
            f"-filer.localSocket={self.directory}/filer.sock",
            f"-s3.localSocket={self.directory}/s3.sock",
            "-volume.max=40",
            "-master.volumeSizeLimitMB=256",
        ]

    def create_bucket(self):
        for _ in range(120):
            try_call(self.s3.create_bucket, Bucket="segue")
            if not isinstance(
                result := try_call(
                    self.s3.put_object, Bucket="segue", Key="ready", Body=b"1"
                ),
                str,
            ):
                break
            time.sleep(0.5)
        else:
            raise TimeoutError(f"the store accepts no PUT: {result}")
        self.s3.delete_object(Bucket="segue", Key="ready")
        if self.is_versioned:
            self.enable_versioning()

    def enable_versioning(self):
        self.s3.put_bucket_versioning(
            Bucket="segue", VersioningConfiguration={"Status": "Enabled"}
        )

    def list_keys(self, prefix=""):
        return [
            entry["Key"]
            for page in self.s3.get_paginator("list_objects_v2").paginate(
                Bucket="segue", Prefix=prefix
            )
            for entry in page.get("Contents", [])
        ]

    def start_etcd_member(self, index):
        client_url, peer_url = (
            "http://" + self.get_address(40 + index),
            "http://" + self.get_address(45 + index),
        )
        peers = ",".join(
            f"etcd-{other}=http://{self.get_address(45 + other)}"
            for other in range(self.etcd_member_count)
        )
        self.start_process(
            f"etcd-{index}",
            [
                "etcd",
                f"--name=etcd-{index}",
                f"--data-dir={self.directory}/etcd-{index}",
                f"--listen-client-urls={client_url}",
                f"--advertise-client-urls={client_url}",
                f"--listen-peer-urls={peer_url}",
                f"--initial-advertise-peer-urls={peer_url}",
                f"--initial-cluster={peers}",
                "--auto-compaction-retention=5m",
                *self.etcd_flags,
            ],
        )

    def run_etcdctl(self, *arguments, standard_input=None):
        return subprocess.run(
            ["etcdctl", "--endpoints", self.etcd_endpoints, *map(str, arguments)],
            check=False,
            capture_output=True,
            text=True,
            errors="replace",
            input=standard_input,
        )

    def read_metrics(self, node_id):
        text = (
            urllib.request.urlopen(
                f"http://{self.nodes[node_id]['http_address']}/metrics", timeout=10
            )
            .read()
            .decode()
        )
        return {
            line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
            for line in text.splitlines()
            if line.startswith("segue_")
        }

    def read_log(self, process_id):
        return (self.directory / f"{process_id}.log").read_text(errors="replace")
