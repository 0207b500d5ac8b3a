"""The Helm chart on a real API server and controller manager, with pods that run as processes.

kube-apiserver, kube-controller-manager, kubectl, helm and openssl are taken from PATH, and the chart from SEGUE_CHART_DIRECTORY
(default: deploy/helm/segue beside BIN_DIRECTORY). An image is the path of a server binary.
"""

import base64
import contextlib
import http.client
import json
import os
import pathlib
import random
import secrets
import socket
import ssl
import subprocess
import threading
import time
import urllib.request

import requests
from deployment import Deployment, TcpRelay
from harness import try_call

POD_PATH = "/api/v1/namespaces/default/pods"


class KubernetesDeployment(Deployment):
    def __enter__(self):
        super().__enter__()
        try:
            self.start_control_plane()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.is_stopped = True
        if hasattr(self, "kubelet_thread"):
            self.kubelet_thread.join(20)
        super().__exit__()

    def run_program(self, *command, check=True, timeout_seconds=120):
        result = subprocess.run(
            list(map(str, command)),
            check=False,
            capture_output=True,
            text=True,
            env=self.environment,
            cwd=self.directory,
            timeout=timeout_seconds,
        )
        if check and result.returncode:
            raise RuntimeError(
                f"{command[:3]} exited with status {result.returncode}: {result.stderr[-600:]}"
            )
        return result

    def start_control_plane(self):
        directory, self.pods, self.is_stopped, self.pod_count = (
            self.directory,
            {},
            False,
            0,
        )
        self.chart_directory = pathlib.Path(
            os.environ.get(
                "SEGUE_CHART_DIRECTORY", self.bin_directory.parent / "deploy/helm/segue"
            )
        ).resolve()
        self.environment = {
            **os.environ,
            "KUBECONFIG": str(directory / "kubeconfig"),
            "HOME": str(directory),
        }
        self.run_program(
            *[
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-days",
                "2",
                "-subj",
                "/CN=ca",
                "-keyout",
                "ca.key",
                "-out",
                "ca.crt",
                "-addext",
                "keyUsage=keyCertSign",
            ]
        )
        self.run_program(
            *[
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-days",
                "2",
                "-subj",
                "/CN=node",
                "-keyout",
                "tls.key",
                "-out",
                "tls.crt",
                "-CA",
                "ca.crt",
                "-CAkey",
                "ca.key",
            ],
            *[
                "-addext",
                "subjectAltName=DNS:segue-node,IP:127.0.0.1",
                "-addext",
                "extendedKeyUsage=serverAuth,clientAuth",
                "-addext",
                "basicConstraints=CA:FALSE",
            ],
        )
        self.tokens = {
            kind: secrets.token_hex(16)
            for kind in ("node", "application", "operator", "api")
        }
        for kind, token in self.tokens.items():
            (directory / f"{kind}-token").write_text(token)
        (directory / "users.csv").write_text(
            f"{self.tokens['api']},test,test,system:masters\n"
        )
        self.server_url = "https://" + self.get_address(4)
        (directory / "kubeconfig").write_text(
            json.dumps(
                {
                    "apiVersion": "v1",
                    "kind": "Config",
                    "current-context": "test",
                    "contexts": [
                        {"name": "test", "context": {"cluster": "test", "user": "test"}}
                    ],
                    "clusters": [
                        {
                            "name": "test",
                            "cluster": {
                                "server": self.server_url,
                                "certificate-authority": str(directory / "ca.crt"),
                            },
                        }
                    ],
                    "users": [{"name": "test", "user": {"token": self.tokens["api"]}}],
                }
            )
        )
        self.start_process(
            "kube-apiserver",
            [
                "kube-apiserver",
                f"--etcd-servers=http://{self.get_address(2)}",
                "--bind-address=127.0.0.1",
                f"--secure-port={self.base_port + 4}",
                "--advertise-address=127.0.0.1",
                "--endpoint-reconciler-type=none",
                "--service-cluster-ip-range=10.0.0.0/24",
                f"--tls-cert-file={directory}/tls.crt",
                f"--tls-private-key-file={directory}/tls.key",
                f"--token-auth-file={directory}/users.csv",
                f"--service-account-key-file={directory}/tls.crt",
                f"--service-account-signing-key-file={directory}/tls.key",
                "--service-account-issuer=test",
                "--disable-admission-plugins=ServiceAccount",
            ],
        )
        self.session = requests.Session()
        self.session.trust_env, self.session.verify = False, str(directory / "ca.crt")
        self.session.headers["Authorization"] = "Bearer " + self.tokens["api"]
        for _ in range(240):
            if not isinstance(
                try_call(self.call_server, "GET", "/api/v1/namespaces/default"), str
            ):
                break
            time.sleep(0.25)
        self.start_process(
            "kube-controller-manager",
            [
                "kube-controller-manager",
                f"--kubeconfig={directory}/kubeconfig",
                "--leader-elect=false",
                "--secure-port=0",
                "--controllers=statefulset,garbagecollector,disruption",
            ],
        )
        self.apply_secret(
            "segue-tokens",
            **{
                f"{kind}-token": self.tokens[kind]
                for kind in ("node", "application", "operator")
            },
        )
        self.apply_secret(
            "segue-tls",
            **{
                name: (directory / name).read_text()
                for name in ("tls.crt", "tls.key", "ca.crt")
            },
        )
        self.apply_secret(
            "segue-s3",
            SEGUE_S3_ACCESS_KEY="segue",
            SEGUE_S3_SECRET_KEY="segue-test-secret",
        )
        self.service_port = self.base_port + 5
        self.service = TcpRelay(self.service_port, None)
        self.service.connect_target = self.connect_ready_proxy
        self.kubelet_thread = threading.Thread(target=self.run_kubelet, daemon=True)
        self.kubelet_thread.start()

    def call_server(self, method, path, body=None):
        content_type = (
            "application/merge-patch+json" if method == "PATCH" else "application/json"
        )
        response = self.session.request(
            method,
            self.server_url + path,
            json=body,
            headers={"Content-Type": content_type},
            timeout=10,
        )
        response.raise_for_status()
        return response.json()

    def apply_secret(self, name, **values):
        (self.directory / "secret.json").write_text(
            json.dumps(
                {
                    "apiVersion": "v1",
                    "kind": "Secret",
                    "metadata": {"name": name},
                    "stringData": values,
                }
            )
        )
        self.run_program("kubectl", "apply", "-f", "secret.json")

    def connect_ready_proxy(self, client):
        addresses = [
            pod["ip"]
            for pod in list(self.pods.values())
            if pod["role"] == "proxy" and pod["is_ready"] and not pod["kill_time"]
        ]
        if not addresses:
            raise ConnectionRefusedError
        return socket.create_connection((random.choice(addresses), self.base_port + 32))

    def install_chart(self, image, generation, *settings):
        """The variables only move the chart's ports into the range of this case."""
        variables = {
            "SEGUE_LISTEN": f":{self.base_port + 30}",
            "SEGUE_ADVERTISE_ADDRESS": f"[$(POD_IP)]:{self.base_port + 30}",
            "SEGUE_HTTP_LISTEN": f":{self.base_port + 31}",
            "SEGUE_PUBLIC_LISTEN": f":{self.base_port + 32}",
        }
        (self.directory / "values.json").write_text(
            json.dumps(
                {
                    "generation": generation,
                    "image": str(image),
                    "env": variables,
                    "etcd": {"endpoints": self.get_address(2), "tls": False},
                    "s3": {
                        "bucket": "segue",
                        "endpoint": "http://" + self.get_address(1),
                        "credentialsSecret": "segue-s3",
                    },
                }
            )
        )
        self.run_program(
            "helm",
            "install",
            "shop",
            self.chart_directory,
            "-f",
            "values.json",
            *[f"--set={setting}" for setting in settings],
        )
        return self.wait_for_status(
            lambda status: (
                status["serving"]
                and len(status["nodes"]) >= len(self.pods) >= 10
                and all(node["ready"] for node in status["nodes"])
            ),
            90,
        )

    def upgrade_chart(self, *settings, check=True):
        return self.run_program(
            "helm",
            "upgrade",
            "shop",
            self.chart_directory,
            "--reuse-values",
            *[f"--set={setting}" for setting in settings],
            check=check,
        )

    def run_ctl(self, *arguments, timeout_seconds=60, port=None):
        return self.run_program(
            self.bin_directory / "seguectl",
            "--endpoint",
            f"127.0.0.1:{self.service_port}",
            "--tls-ca",
            "ca.crt",
            "--token-file",
            "operator-token",
            "--timeout",
            f"{timeout_seconds}s",
            *arguments,
            check=False,
            timeout_seconds=timeout_seconds + 30,
        )

    def call_rest(self, path, body, token=None, timeout_seconds=5):
        """Returns (data, None), or (None, the error's text)."""
        connection = http.client.HTTPSConnection(
            "127.0.0.1",
            self.service_port,
            timeout=timeout_seconds,
            context=ssl.create_default_context(cafile=self.directory / "ca.crt"),
        )
        try:
            connection.request(
                "POST",
                "/v2/vectordb/" + path,
                json.dumps(body),
                {
                    "Authorization": "Bearer " + (token or self.tokens["application"]),
                    "Connection": "close",
                },
            )
            response = json.loads(connection.getresponse().read())
            return (
                (response.get("data"), None)
                if response.get("code") == 0
                else (None, f"{response.get('code')} {response.get('message')}"[:200])
            )
        except (OSError, ValueError, http.client.HTTPException) as error:
            return None, repr(error)[:200]
        finally:
            connection.close()

    def create_items(self):
        self.call_rest(
            "collections/create",
            {"collectionName": "items", "dimension": 4},
            timeout_seconds=30,
        )
        error = self.call_rest(
            "entities/insert",
            {
                "collectionName": "items",
                "data": [{"id": key, "vector": [key, 1, 2, 3]} for key in range(100)],
            },
            timeout_seconds=30,
        )[1]
        if error:
            raise RuntimeError(error)

    def probe_service(self):
        """Returns the errors of one search and one upsert."""
        return {
            "search": self.call_rest(
                "entities/search",
                {"collectionName": "items", "data": [[1, 1, 2, 3]], "limit": 1},
            )[1],
            "upsert": self.call_rest(
                "entities/upsert",
                {
                    "collectionName": "items",
                    "data": [{"id": 1, "vector": [1, 1, 2, 3]}],
                },
            )[1],
        }

    def list_outdated_pods(self):
        items = json.loads(
            self.run_program("kubectl", "get", "statefulsets,pods", "-o", "json").stdout
        )["items"]
        revisions = {
            item["status"].get("updateRevision")
            for item in items
            if item["kind"] == "StatefulSet"
        }
        return sorted(
            item["metadata"]["name"]
            for item in items
            if item["kind"] == "Pod"
            and item["metadata"]["labels"]["controller-revision-hash"] not in revisions
        )

    def run_kubelet(self):
        deadline = time.time() + 1500
        while not self.is_stopped and time.time() < deadline:
            with contextlib.suppress(requests.RequestException):
                for description in self.call_server("GET", POD_PATH)["items"]:
                    self.reconcile_pod(description)
            time.sleep(0.2)

    def read_secret(self, name):
        return {
            key: base64.b64decode(value).decode()
            for key, value in self.call_server(
                "GET", f"/api/v1/namespaces/default/secrets/{name}"
            )["data"].items()
        }

    def start_container(self, description, pod):
        specification, name = description["spec"], description["metadata"]["name"]
        container, directories = specification["containers"][0], {}
        for mount in container["volumeMounts"]:
            volume = next(
                volume
                for volume in specification["volumes"]
                if volume["name"] == mount["name"]
            )
            directory = self.directory / volume.get("persistentVolumeClaim", {}).get(
                "claimName", f"{description['metadata']['uid']}/{mount['name']}"
            )
            directory.mkdir(parents=True, exist_ok=True)
            directories[mount["mountPath"]] = directory
            for key, value in (
                self.read_secret(volume["secret"]["secretName"])
                if "secret" in volume
                else {}
            ).items():
                (directory / key).write_text(value)
        variables = self.read_secret(container["envFrom"][0]["secretRef"]["name"])
        for variable in container["env"]:
            field = variable.get("valueFrom", {}).get("fieldRef", {}).get("fieldPath")
            value = {"status.podIP": pod["ip"], "metadata.name": name}.get(
                field, variable.get("value", "")
            ).replace("$(POD_IP)", pod["ip"])
            if os.path.dirname(value) in directories:
                value = str(
                    directories[os.path.dirname(value)] / os.path.basename(value)
                )
            variables[variable["name"]] = (
                pod["ip"] + value if value.startswith(":") else value
            )
        if os.path.exists(container["image"]):
            with open(self.directory / f"{name}.log", "ab") as log_file:
                pod["process"] = self.processes[
                    f"{name}-{pod['ip']}-{pod['restart_count']}"
                ] = subprocess.Popen(
                    [container["image"], pod["role"]],
                    stdout=log_file,
                    stderr=log_file,
                    env={
                        "GOMAXPROCS": "2",
                        "AWS_EC2_METADATA_DISABLED": "true",
                        **variables,
                    },
                )

    def reconcile_pod(self, description):
        metadata = description["metadata"]
        path, uid = f"{POD_PATH}/{metadata['name']}", metadata["uid"]
        if "nodeName" not in description["spec"]:
            return self.call_server(
                "POST",
                path + "/binding",
                {
                    "metadata": {"name": metadata["name"]},
                    "target": {"kind": "Node", "name": "host"},
                },
            )
        if uid not in self.pods:
            self.pod_count += 1
            self.pods[uid] = {
                "name": metadata["name"],
                "ip": f"127.77.0.{self.pod_count}",
                "role": description["spec"]["containers"][0]["args"][0],
                "process": None,
                "is_ready": False,
                "kill_time": None,
                "restart_count": 0,
                "start_time": 0,
                "status": None,
            }
        pod = self.pods[uid]
        if pod["process"] and pod["process"].poll() is not None:
            # The kubelet restarts a container at once, and then after 10, 20, 40, ... seconds.
            pod.update(
                process=None,
                start_time=time.time()
                + (5 * 2 ** pod["restart_count"] if pod["restart_count"] else 0),
                restart_count=pod["restart_count"] + 1,
            )
        if "deletionTimestamp" in metadata:
            if not pod["process"]:
                self.call_server(
                    "DELETE",
                    path,
                    {"gracePeriodSeconds": 0, "preconditions": {"uid": uid}},
                )
                return self.pods.pop(uid)
            if not pod["kill_time"]:
                pod["kill_time"] = time.time() + metadata["deletionGracePeriodSeconds"]
                pod["process"].terminate()
            elif time.time() > pod["kill_time"]:
                pod["process"].kill()
        elif not pod["process"] and time.time() >= pod["start_time"]:
            self.start_container(description, pod)
        pod["is_ready"] = (
            try_call(
                lambda: (
                    urllib.request.urlopen(
                        f"http://{pod['ip']}:{self.base_port + 31}/readyz", timeout=1
                    ).status
                )
            )
            == 200
        )
        state = (
            {"running": {}}
            if pod["process"]
            else {
                "waiting": {
                    "reason": "CrashLoopBackOff"
                    if pod["restart_count"]
                    else "ImagePullBackOff"
                }
            }
        )
        status = {
            "phase": "Running" if pod["process"] or pod["restart_count"] else "Pending",
            "conditions": [{"type": "Ready", "status": str(pod["is_ready"])}],
            "containerStatuses": [
                {
                    "name": "segue",
                    "ready": pod["is_ready"],
                    "restartCount": pod["restart_count"],
                    "state": state,
                }
            ],
        }
        if status != pod["status"]:
            self.call_server("PATCH", path + "/status", {"status": status})
            pod["status"] = status
