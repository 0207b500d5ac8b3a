{{- define "segue.selector" -}}
app.kubernetes.io/name: segue
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The variables that every node has, and that env may replace. */}}
{{- define "segue.settings" -}}
SEGUE_S3_BUCKET: {{ required "s3.bucket is required" .Values.s3.bucket | quote }}
{{- with .Values.s3.region }}
SEGUE_S3_REGION: {{ quote . }}
{{- end }}
{{- with .Values.s3.endpoint }}
SEGUE_S3_ENDPOINT: {{ quote . }}
{{- end }}
SEGUE_ETCD: {{ required "etcd.endpoints is required" .Values.etcd.endpoints | quote }}
{{- if .Values.etcd.tls }}
SEGUE_ETCD_TLS_CERT: /tls/tls.crt
SEGUE_ETCD_TLS_KEY: /tls/tls.key
SEGUE_ETCD_TLS_CA: /tls/ca.crt
{{- end }}
SEGUE_LISTEN: ":19600"
{{- /* IPv6 needs the brackets, and IPv4 allows them. */}}
SEGUE_ADVERTISE_ADDRESS: "[$(POD_IP)]:19600"
SEGUE_HTTP_LISTEN: ":19601"
SEGUE_PUBLIC_LISTEN: ":19530"
SEGUE_CACHE_DIR: /cache/files
{{- /* Time for the Service to remove a stopping proxy. */}}
SEGUE_DRAIN_DELAY: 2s
SEGUE_NODE_TOKEN_FILE: /tokens/node-token
SEGUE_APPLICATION_TOKEN_FILE: /tokens/application-token
SEGUE_OPERATOR_TOKEN_FILE: /tokens/operator-token
SEGUE_NODE_TLS_SERVER_NAME: {{ quote .Values.tls.nodeServerName }}
SEGUE_NODE_TLS_CERT: /tls/tls.crt
SEGUE_NODE_TLS_KEY: /tls/tls.key
SEGUE_NODE_TLS_CA: /tls/ca.crt
SEGUE_PUBLIC_TLS_CERT: /tls/tls.crt
SEGUE_PUBLIC_TLS_KEY: /tls/tls.key
{{- end }}

{{/* Helm reads each number of a values file as a float, and would print 1073741824 as 1.073741824e+09. */}}
{{- define "segue.formatValue" -}}
{{ kindIs "float64" . | ternary (toJson .) (toString .) | quote }}
{{- end }}

{{/*
A digest of the secrets that the pods of .role read at their start, so that a change makes those pods outdated.
Certificates and keys are read at each handshake. The UIDs are the salt.
*/}}
{{- define "segue.digestSecrets" -}}
{{- $values := .root.Values }}
{{- $namespace := .root.Release.Namespace }}
{{- $tokens := lookup "v1" "Secret" $namespace $values.tokensSecret }}
{{- $tokenData := $tokens.data | default dict }}
{{- $parts := list (dig "metadata" "uid" "" $tokens) (eq .role "proxy" | ternary $tokenData (pick $tokenData "node-token")) }}
{{- $parts = append $parts (lookup "v1" "Secret" $namespace $values.tls.secret | dig "data" "ca.crt" "") }}
{{- with $values.s3.credentialsSecret }}
{{- $credentials := lookup "v1" "Secret" $namespace . }}
{{- $parts = concat $parts (list (dig "metadata" "uid" "" $credentials) $credentials.data) }}
{{- end }}
{{- toJson $parts | sha256sum }}
{{- end }}
