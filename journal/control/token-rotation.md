# How a changed secret takes effect

## Problem

Secrets were read at the start, and the manual asked for rolling restarts. `upgrade run` restarts only outdated nodes, so it succeeded, restarted none, and left a removed token valid (BUG-2108, BUG-2109).

| Option | Result |
| --- | --- |
| A flag that restarts every node | It is a new feature, and an operator who omits it has the same result as before. |
| Fail if no node is outdated | The command continues an interrupted run, so its repetition must succeed. It now says that it has restarted none. |
| Reload every token file | A mistake in the node token's file would disconnect all nodes at once, while a rolling restart stops at the first. |
| **Reload the application and operator tokens** | Chosen. They are the ones that people and programs hold. A file applies after two equal reads, since a part of a token is a valid token. |
| **A digest of the secrets in each pod template** | Chosen. It covers the node token, the S3 key and the CA, and restarts only the roles that read them. |

The digest omits the certificate and its key, which are renewed often and need no restart. The Secrets' UIDs salt it, because more people can read pods than Secrets.
A Secret's `resourceVersion` would also change with its labels. `lookup` is empty under `helm template`, so such deployments must still change a variable.
