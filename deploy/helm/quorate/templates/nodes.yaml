{{- /* With --reuse-values, a release of an earlier chart has no such values. */}}
{{- $shelf := .Values.shelf | default dict }}
{{- if and $shelf.claims (not $shelf.secret) }}
{{- fail "shelf.claims needs shelf.secret" }}
{{- end }}
{{- range $zone, $count := .Values.zones }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $zone }}
  labels: {{- include "quorate.labels" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name | quote }}
  replicas: {{ $count }}
  # A lone node is never ready, so a set that waited for its first pod would start no second.
  podManagementPolicy: Parallel
  # The sets would roll side by side, and restart most of a shard at once.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: {{- include "quorate.labels" $ | nindent 6 }}
      quorate/zone: {{ $zone | quote }}
  template:
    metadata:
      labels: {{- include "quorate.labels" $ | nindent 8 }}
        quorate/zone: {{ $zone | quote }}
    spec:
      automountServiceAccountToken: false
      # The Service's variables could be named like the command's own.
      enableServiceLinks: false
      nodeSelector:
        {{ $.Values.zoneLabel | quote }}: {{ $zone | quote }}
      # The fleet takes each pod for a machine of its own.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "quorate.labels" $ | nindent 18 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      initContainers:
        - name: await
          command: [quorate-volume, await]
          {{- include "quorate.container" $ | nindent 10 }}
          volumeMounts:
            - { name: volume, mountPath: /var/lib/quorate }
      containers:
        - name: node
          command: [quorate-volume, run]
          {{- include "quorate.container" $ | nindent 10 }}
          volumeMounts:
            - { name: volume, mountPath: /var/lib/quorate }
          {{- if $shelf.secret }}
            - { name: shelf, mountPath: /etc/quorate/shelf, readOnly: true }
            {{- range $store, $_ := $shelf.claims }}
            - { name: store-{{ $store }}, mountPath: /mnt/shelf/{{ $store }} }
            {{- end }}
          env:
            - { name: QUORATE_SHELF_FILE, value: /etc/quorate/shelf/shelf.toml }
          {{- end }}
          resources: {{- toYaml $.Values.resources | nindent 12 }}
          ports:
            - { name: peers, containerPort: 7400 }
            - { name: clients, containerPort: 7401 }
          readinessProbe:
            httpGet: { path: /readyz, port: clients, scheme: HTTPS }
            periodSeconds: 2
          # Never /readyz: that fails for hours while a node copies its history, and a restart would not help.
          livenessProbe:
            httpGet: { path: /healthz, port: clients, scheme: HTTPS }
            timeoutSeconds: 10
            failureThreshold: 12
      {{- if $shelf.secret }}
      volumes:
        - name: shelf
          # Its files belong to root, and the node reads them by its group.
          secret: { secretName: {{ $shelf.secret | quote }}, defaultMode: 0440 }
        {{- range $store, $claim := $shelf.claims }}
        - name: store-{{ $store }}
          persistentVolumeClaim: { claimName: {{ $claim | quote }} }
        {{- end }}
      {{- end }}
  volumeClaimTemplates:
    - metadata: { name: volume }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.class }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: { storage: {{ $.Values.storage.size | quote }} }
{{- end }}
