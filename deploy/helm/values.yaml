# docs/kubernetes.md has the steps. No secret goes here: the chart only names Secrets that you have made.

# Where you have pushed the released image, with its tag or digest. Required.
image: ""
imagePullSecrets: []

# The URLs of an etcd for this cluster alone, and not Kubernetes' own. Required. Hosts take theirs from the join token.
etcd: []

# These are added to every role: for instance --etcd-ca and its file.
flags: []
env: []
volumes: []
volumeMounts: []

# For a cloud's identity, which a store with ?credentials=role then uses. Only hosts and janitors have this account.
serviceAccountAnnotations: {}

# Off, as /metrics and /debug/pprof ask for no key, and hosts serve them on their nodes' addresses. On, a scraper reaches each pod's port
# "monitor". Turn it on where that network is private. See journal/kubernetes.md.
exposeMonitor: false

hosts:
  # It has the key "join". The default is RELEASE-hosts.
  secret: ""
  # A host is privileged, and its sandboxes share the node's kernel. So it runs only on nodes that you have labelled.
  nodeSelector:
    forkyard/host: "true"
  tolerations: []
  resources:
    # Its share of a busy node. Give it no limit on CPU.
    requests:
      cpu: "1"
    limits:
      # For the host and all its sandboxes. Required.
      memory: ""
  # On the node. It holds caches and unsaved state, and should be a fast disk of its own.
  dir: /var/lib/forkyard
  # How long a stopping host may take to pause its sandboxes. It is then killed, and loses what it has not saved.
  drainSeconds: 3600
  # How many hosts an upgrade drains at once.
  maxUnavailable: 1
  # A kubelet that is short of memory or disk kills pods of any lower class, with no time to drain.
  priorityClassName: system-node-critical
  flags: []

gateways:
  # It has the files of `forkyard keygen issue --role gateway`. The default is RELEASE-gateways.
  secret: ""
  replicas: 2
  nodeSelector: {}
  tolerations: []
  resources:
    requests: {cpu: 500m, memory: 1Gi}
  service:
    type: ClusterIP
    annotations: {}
  flags: []

janitors:
  # It has the files of `forkyard keygen issue --role janitor`, and the store's URL as "store". The default is RELEASE-janitors.
  secret: ""
  replicas: 2
  nodeSelector: {}
  tolerations: []
  resources:
    requests: {cpu: 250m, memory: 2Gi}
  flags: []
