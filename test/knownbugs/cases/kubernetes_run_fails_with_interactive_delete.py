"""The operator's kuberc makes `kubectl delete` interactive by default. With `control`, there is no kuberc."""

import json
import sys

from harness import report_result
from services_kubernetes import KubernetesDeployment

with KubernetesDeployment() as deployment:
    deployment.install_chart(deployment.bin_directory / "segue", 3)
    if "control" not in sys.argv:
        (deployment.directory / ".kube").mkdir(exist_ok=True)
        (deployment.directory / ".kube/kuberc").write_text(
            json.dumps(
                {
                    "apiVersion": "kubectl.config.k8s.io/v1beta1",
                    "kind": "Preference",
                    "defaults": [
                        {
                            "command": "delete",
                            "options": [{"name": "interactive", "default": "true"}],
                        }
                    ],
                }
            )
        )
    deployment.upgrade_chart("roles.data.env.SEGUE_LOG_LEVEL=warn")
    result = deployment.run_ctl(
        "upgrade", "run", "--kubernetes=shop", "--canary-duration=1s"
    )
    outdated_pods = deployment.list_outdated_pods()
report_result(
    "the data nodes restart",
    f"status {result.returncode}; outdated: {outdated_pods}; {result.stderr.strip()[-250:]}",
    bool(result.returncode or outdated_pods),
)
