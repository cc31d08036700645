apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  shadowtee.toml: |
    # The value `config` comes first, so that its top-level keys belong to no table.
    {{- .Values.config | nindent 4 }}

    [cluster]
    data_directory = "/var/lib/shadowtee/data"
    credentials_directory = "/run/shadowtee/credentials"
    shard_count = {{ .Values.shardCount }}

    [masking]
    key_file = "/run/shadowtee/key/masking.key"
    {{- range $role := list "log" "controller" "worker" }}
    {{- $service := printf "%s-%s" $.Release.Name $role }}
    {{- range $index := until (index $.Values.roles $role "replicas" | int) }}

    [{{ $role }}.{{ $service }}-{{ $index }}]
    {{- if ne $role "worker" }}
    address = "{{ $service }}-{{ $index }}.{{ $service }}.{{ $.Release.Namespace }}.svc:7400"
    listen = "0.0.0.0:7400"
    {{- end }}
    {{- if eq $role "controller" }}
    ui_listen = "127.0.0.1:7480"
    metrics_listen = "0.0.0.0:7490"
    {{- end }}
    {{- end }}
    {{- end }}
