# Build it from deploy/container/Dockerfile. There is no published one.
image: ""

# The nodes of each zone, by the value of `zoneLabel` on its machines. List three zones or more.
# Raising a number only adds pods. They join once the fleet committee votes them in.
zones: {}
zoneLabel: topology.kubernetes.io/zone

# Of each node. An empty class is the cluster's default. To raise the size later, follow the README.
storage:
  size: 100Gi
  class: ""

# A node keeps within its container's limit of memory.
resources:
  requests: { cpu: "2", memory: 4Gi }
  limits: { memory: 4Gi }

# For a fleet with a shelf. The README has the steps.
shelf:
  # The name of a Secret that has `shelf.toml` and the files that it names.
  secret: ""
  # For each store that is a directory, a claim that all pods can write. It is mounted at /mnt/shelf/STORE.
  claims: {}

# The end of each pod's name in DNS. The roster keeps those names.
clusterDomain: cluster.local
