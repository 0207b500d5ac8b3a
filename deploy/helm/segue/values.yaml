# The generation that the image's server runs as: 1 has index nodes, and 2 and 3 have stream nodes in their place.
generation: 3
# Required. deploy/Dockerfile builds one.
image: ""
imagePullSecrets: []

s3:
  # Required.
  bucket: ""
  region: ""
  # Empty selects Amazon S3.
  endpoint: ""
  # A Secret with SEGUE_S3_ACCESS_KEY and SEGUE_S3_SECRET_KEY. Leave it empty with a workload identity.
  credentialsSecret: ""
# An existing ServiceAccount, for a workload identity.
serviceAccountName: ""

etcd:
  # Required. HOST:PORT, separated by commas.
  endpoints: ""
  # Connect with the certificate and the authorities of tls.secret.
  tls: true

# A Secret with node-token, application-token and operator-token. Only proxies mount the last two.
tokensSecret: segue-tokens
tls:
  # A Secret with tls.crt, tls.key and ca.crt. The certificate names nodeServerName and the clients' host name.
  secret: segue-tls
  nodeServerName: segue-node

service:
  type: ClusterIP
  annotations: {}

# SIGTERM waits for a drain permit, and the kubelet kills the process after this time.
terminationGracePeriodSeconds: 3600
# Further SEGUE_* variables of every node. A role may also have env, nodeSelector and tolerations.
env: {}

# A role with a cacheSize keeps its cache on a volume that outlives the pod, so that a restart downloads nothing.
roles:
  coordinator:
    replicas: 2
    resources: {requests: {cpu: "1", memory: 2Gi}, limits: {memory: 2Gi}}
  proxy:
    replicas: 2
    resources: {requests: {cpu: "2", memory: 4Gi}, limits: {memory: 4Gi}}
  query:
    replicas: 2
    resources: {requests: {cpu: "4", memory: 16Gi}, limits: {memory: 16Gi}}
    cacheSize: 100Gi
    storageClassName: ""
  data:
    replicas: 2
    resources: {requests: {cpu: "2", memory: 8Gi}, limits: {memory: 8Gi}}
  index:
    replicas: 2
    resources: {requests: {cpu: "2", memory: 8Gi}, limits: {memory: 8Gi}}
  stream:
    replicas: 2
    resources: {requests: {cpu: "2", memory: 4Gi}, limits: {memory: 4Gi}}
