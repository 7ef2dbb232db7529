# A treefold cluster of four nodes. Set `image` to one that holds treefold and what your code imports, then:
#
#   openssl rand -hex 32 | kubectl create secret generic treefold --from-file=key=/dev/stdin
#   kubectl apply -f kubernetes.yaml
#
# A caller's pod, in the same namespace and from the same image, takes TREEFOLD_KEY from that secret and sets
# TREEFOLD_CLUSTER to the value of --join below.
#
# With cgroup v2, the kernel kills the whole container if it passes its memory limit, and the node's work is mapped again.
# Where you can configure the kubelet, `singleProcessOOMKill: true` makes that cost only one worker.
apiVersion: v1
kind: Service
metadata:
  name: treefold
spec:
  clusterIP: None # no load balancer: each pod has its own name, and callers talk to all of them
  selector:
    app: treefold
  ports:
    - port: 7420
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: treefold
spec:
  serviceName: treefold
  replicas: 4
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      app: treefold
  template:
    metadata:
      labels:
        app: treefold
    spec:
      automountServiceAccountToken: false
      shareProcessNamespace: true # gives the pod an init process, which reaps what user code leaves behind
      terminationGracePeriodSeconds: 180 # a leaving node hands over its finished work, and the default 30 s is too short
      containers:
        - name: node
          image: your-image-with-treefold
          command: [treefold, node]
          args:
            - --listen=:7420 # IPv4 and IPv6
            - --advertise=$(POD_IP)
            - --join=treefold-0.treefold:7420,treefold-1.treefold:7420
          env:
            - name: POD_IP
              valueFrom:
                fieldRef:
                  fieldPath: status.podIP
            - name: TMPDIR # for partials when memory is short; the image's own folders may be read-only
              value: /scratch
            - name: TREEFOLD_KEY
              valueFrom:
                secretKeyRef:
                  name: treefold
                  key: key
          ports:
            - containerPort: 7420
          resources: # the node reads its workers and memory from these limits
            limits:
              cpu: "8"
              memory: 32Gi
          volumeMounts:
            - name: scratch
              mountPath: /scratch
          securityContext:
            allowPrivilegeEscalation: false
      volumes:
        - name: scratch
          emptyDir: {} # on disk: `medium: Memory` would count against the limit
