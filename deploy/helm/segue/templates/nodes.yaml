{{- $generation := toString .Values.generation }}
{{- if not (has $generation (list "1" "2" "3")) }}
{{- fail (printf "generation is %s, expected 1, 2 or 3" $generation) }}
{{- end }}
{{- $generationRole := eq $generation "1" | ternary "index" "stream" }}
{{- range $role := list "coordinator" "proxy" "query" "data" $generationRole }}
{{- $values := index $.Values.roles $role }}
{{- $selector := printf "%s\napp.kubernetes.io/component: %s" (include "segue.selector" $) $role | fromYaml }}
{{- $labels := merge (dict "segue.io/generation" $generation) $selector }}
{{- $variables := mergeOverwrite (include "segue.settings" $ | fromYaml) $.Values.env ($values.env | default dict) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{ toJson $labels }}
  {{- if eq $role $generationRole }}
  # After a change of generation, `seguectl upgrade run` deletes this StatefulSet when other nodes have its work.
  annotations: {helm.sh/resource-policy: keep}
  {{- end }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ int $values.replicas }}
  podManagementPolicy: Parallel
  # `seguectl upgrade run` deletes the pods, in the waves that the drain permits allow.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {{ toJson $selector }}}
  {{- if $values.cacheSize }}
  volumeClaimTemplates:
    - metadata: {name: cache}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ quote $values.cacheSize }}}}
        {{- with $values.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
  {{- end }}
  template:
    metadata:
      labels: {{ toJson $labels }}
      annotations:
        segue.io/secrets: {{ include "segue.digestSecrets" (dict "root" $ "role" $role) | quote }}
        {{- /* The API server changes the form of these values, so `seguectl upgrade rollback` compares their digest. */}}
        {{- $settings := list $values.resources ($values.nodeSelector | default dict) ($values.tolerations | default list) (empty $values.cacheSize) }}
        {{- $settings = concat $settings (list $.Values.imagePullSecrets $.Values.serviceAccountName (int $.Values.terminationGracePeriodSeconds)) }}
        {{- $settings = concat $settings (list $.Values.tokensSecret $.Values.tls.secret $.Values.s3.credentialsSecret) }}
        segue.io/settings: {{ toJson $settings | sha256sum | quote }}
    spec:
      terminationGracePeriodSeconds: {{ int $.Values.terminationGracePeriodSeconds }}
      enableServiceLinks: false
      automountServiceAccountToken: false
      {{- with $.Values.serviceAccountName }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ $values.nodeSelector | default dict | toJson }}
      tolerations: {{ $values.tolerations | default list | toJson }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        # The kubelet would otherwise visit every cached file at each start.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - {maxSkew: 1, topologyKey: {{ . }}, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {{ toJson $selector }}}}
        {{- end }}
      volumes:
        - name: tokens
          secret:
            secretName: {{ quote $.Values.tokensSecret }}
            {{- if ne $role "proxy" }}
            items: [{key: node-token, path: node-token}]
            {{- end }}
        - {name: tls, secret: {secretName: {{ quote $.Values.tls.secret }}}}
        {{- if not $values.cacheSize }}
        - {name: cache, emptyDir: {}}
        {{- end }}
      containers:
        - name: segue
          image: {{ required "image is required" $.Values.image | quote }}
          args: [{{ $role }}]
          {{- with $.Values.s3.credentialsSecret }}
          envFrom: [{secretRef: {name: {{ quote . }}}}]
          {{- end }}
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: SEGUE_ID, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: SEGUE_MAX_GENERATION, value: {{ quote $generation }}}
            - {name: SEGUE_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            {{- range $name, $value := $variables }}
            - {name: {{ quote $name }}, value: {{ include "segue.formatValue" $value }}}
            {{- end }}
          ports: [{name: http, containerPort: 19601}]
          readinessProbe: {httpGet: {path: /readyz, port: http}, periodSeconds: 1}
          livenessProbe: {httpGet: {path: /healthz, port: http}, timeoutSeconds: 5, failureThreshold: 6}
          resources: {{ toJson $values.resources }}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: cache, mountPath: /cache}
            - {name: tokens, mountPath: /tokens, readOnly: true}
            - {name: tls, mountPath: /tls, readOnly: true}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{ toJson $selector }}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ toJson $selector }}}
{{- end }}
{{- /*
Helm 3 refuses a rollback to an object that exists and that the current manifest lacks. So the manifest has the
StatefulSet of the other generation's role until `seguectl upgrade run` has deleted it. A later rollback to this
revision creates it again, and a pod of generation 1 would reopen an armed gate, so no new index pod is scheduled.
*/}}
{{- $retiredRole := eq $generation "1" | ternary "stream" "index" }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-%s" .Release.Name $retiredRole) }}
{{- if not .metadata.deletionTimestamp }}
{{- if eq $retiredRole "index" }}
{{- $_ := set .spec.template.spec "schedulingGates" (list (dict "name" "segue.io/retired")) }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .metadata.name }}
  labels: {{ omit .metadata.labels "app.kubernetes.io/managed-by" | toJson }}
  annotations: {helm.sh/resource-policy: keep}
spec: {{ toJson .spec }}
{{- end }}
{{- end }}
