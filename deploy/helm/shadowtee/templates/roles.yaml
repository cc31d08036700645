{{- range $role, $settings := .Values.roles }}
{{- if $settings.replicas }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $hasSandbox := has $role (list "worker" "snapshot") }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  clusterIP: None
  # Replicas must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/instance: {{ $name }}}
  ports:
    - {name: rpc, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/instance: {{ $name }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $settings.replicas }}
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector:
    matchLabels: {app.kubernetes.io/instance: {{ $name }}}
  template:
    metadata:
      labels:
        app.kubernetes.io/name: shadowtee
        app.kubernetes.io/component: {{ $role }}
        app.kubernetes.io/instance: {{ $name }}
      annotations:
        # A node reads its configuration only at start.
        checksum/config: {{ include (print $.Template.BasePath "/config.yaml") $ | sha256sum | quote }}
    spec:
      automountServiceAccountToken: false
      {{- if $hasSandbox }}
      # procMount: Unmasked requires a user namespace.
      hostUsers: false
      {{- else }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/instance: {{ $name }}}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      containers:
        - name: {{ $role }}
          image: {{ $.Values.image | quote }}
          args: {{ eq $role "snapshot" | ternary (list "snapshot" "serve") (list $role "--name=$(POD_NAME)") | toJson }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            {{- with $settings.env }}{{ toYaml . | nindent 12 }}{{- end }}
          resources: {{- toYaml $settings.resources | nindent 12 }}
          {{- if not $hasSandbox }}
          # A restarted replica needs both peers to rejoin. Until it has, the budget refuses evictions.
          readinessProbe:
            exec:
              # The kubelet expands $(NAME) here only for a variable that has a literal value.
              command: [sh, -c, 'exec shadowtee ready {{ $role }} --name "$POD_NAME"']
            periodSeconds: 5
            timeoutSeconds: 5
          {{- end }}
          {{- if eq $role "controller" }}
          ports:
            - {name: metrics, containerPort: 7490}
          livenessProbe:
            httpGet: {path: /livez, port: metrics}
          {{- end }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
            {{- if $hasSandbox }}
            procMount: Unmasked
            seccompProfile: {type: Localhost, localhostProfile: {{ $.Values.seccompProfile | quote }}}
            {{- with $.Values.appArmorProfile }}
            appArmorProfile: {type: Localhost, localhostProfile: {{ quote . }}}
            {{- else }}
            # The runtime's default profile forbids mounts.
            appArmorProfile: {type: Unconfined}
            {{- end }}
            {{- else }}
            seccompProfile: {type: RuntimeDefault}
            {{- end }}
          volumeMounts:
            - {name: config, mountPath: /etc/shadowtee}
            - {name: credentials, mountPath: /run/shadowtee/credentials}
            - {name: data, mountPath: /var/lib/shadowtee}
            - {name: temporary, mountPath: /tmp}
            {{- if $hasSandbox }}
            - {name: key, mountPath: /run/shadowtee/key}
            {{- end }}
            {{- with $settings.volumeMounts }}{{ toYaml . | nindent 12 }}{{- end }}
      volumes:
        - name: config
          configMap: {name: {{ $.Release.Name }}}
        - name: temporary
          emptyDir: {}
        - name: credentials
          secret:
            secretName: {{ $.Values.credentialsSecret }}
            defaultMode: 288
            items:
              {{- $files := list "ca.pem" (eq $role "snapshot" | ternary "admin" $role | printf "%s.pem") }}
              {{- if eq $role "controller" }}{{ $files = concat $files (list "ui-admin.token" "ui-read.token") }}{{ end }}
              {{- range $files }}
              - {key: {{ . }}, path: {{ . }}}
              {{- end }}
        {{- if $hasSandbox }}
        - name: key
          secret: {secretName: {{ $.Values.keySecret }}, defaultMode: 288}
        {{- end }}
        {{- with $settings.volumes }}{{ toYaml . | nindent 8 }}{{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: {{ $settings.storage }}}
{{- end }}
{{- end }}
