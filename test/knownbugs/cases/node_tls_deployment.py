"""A deployment with one node certificate for each node."""

from deployment import Deployment
from sdk_runner import run_command

CA_CONFIG = """[ca]
default_ca=test
[test]
database=index
new_certs_dir=.
rand_serial=yes
serial=serial
unique_subject=no
default_md=sha256
policy=policy
x509_extensions=extensions
[policy]
commonName=supplied
[extensions]
subjectAltName=IP:127.0.0.1
extendedKeyUsage=serverAuth,clientAuth
"""
KEY_OPTIONS = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


class NodeTlsDeployment(Deployment):
    def __init__(self):
        super().__init__()
        (self.directory / "index").touch()
        (self.directory / "ca.cnf").write_text(CA_CONFIG)
        self.run_openssl(
            f"req -x509 {KEY_OPTIONS} -subj /CN=ca -keyout ca.key -out ca.pem"
        )

    def run_openssl(self, arguments):
        run_command(["openssl", *arguments.split()], self.directory)

    def issue_certificate(self, node_id, is_expired=False):
        self.run_openssl(
            f"ca -batch -notext -config ca.cnf -cert ca.pem -keyfile ca.key -in {node_id}.csr -out {node_id}.pem "
            f"-startdate 20200101000000Z -enddate {2021 if is_expired else 2099}0101000000Z"
        )

    def start_process(self, process_id, command):
        if process_id in self.nodes:
            prefix = self.directory / process_id
            if process_id not in self.processes:
                self.run_openssl(
                    f"req -new {KEY_OPTIONS} -subj /CN={process_id} -keyout {process_id}.key -out {process_id}.csr"
                )
                self.issue_certificate(process_id)
            command = [
                *command,
                f"--node-tls-cert={prefix}.pem",
                f"--node-tls-key={prefix}.key",
                f"--node-tls-ca={self.directory}/ca.pem",
            ]
        super().start_process(process_id, command)
