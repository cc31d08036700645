image: shadowtee:0.1.0

# A Secret with the files of the directory that `shadowtee init` wrote. A pod gets only its role's.
credentialsSecret: shadowtee-credentials
# A Secret with the entry masking.key. Only workers and the snapshot node get it.
keySecret: shadowtee-key

# Leave it unchanged once the cluster has data. `shadowtee shard split` adds shards.
shardCount: 8

# The rest of shadowtee.toml. The chart writes [cluster], [masking], [log], [controller] and [worker].
# With the snapshot node, set database.snapshot.listen to "0.0.0.0:7400" and its address to
# "RELEASE-snapshot-0.RELEASE-snapshot.NAMESPACE.svc:7400".
config: ""

# Workers and the snapshot node create sandboxes. Install deploy/security/worker-seccomp.json on their
# Kubernetes nodes, under the kubelet's seccomp directory, with this name.
seccompProfile: shadowtee/worker-seccomp.json
# Empty is Unconfined, which a node accepts with or without AppArmor. Where AppArmor restricts user
# namespaces, as on Ubuntu 24.04, load deploy/security/shadowtee.apparmor and name it here: shadowtee.
appArmorProfile: ""

roles:
  log:
    replicas: 3
    storage: 1Ti
    resources:
      requests: {cpu: "2", memory: 2Gi}
  controller:
    replicas: 3
    storage: 2Gi
    resources:
      requests: {cpu: 500m, memory: 512Mi}
  worker:
    replicas: 2
    storage: 200Gi
    # The candidate, the control and their databases run inside the worker's container. For FUSE
    # overlays, add the resource of a device plugin that supplies /dev/fuse.
    resources:
      requests: {cpu: "8", memory: 16Gi}
      # In a container, a service's limits.memory_bytes is only sampled. This limit protects the node.
      limits: {memory: 16Gi}
    # The services' OCI images or directories.
    volumes: []
    volumeMounts: []
  snapshot:
    # 1 for a service with a database, or more for standbys.
    replicas: 0
    storage: 200Gi
    resources:
      requests: {cpu: "4", memory: 4Gi}
    # For example PGPASSWORD from a Secret.
    env: []
