"""T4: when `admin wait-healthy` has returned, any one node can be stopped. The one node of a replica set cannot."""

from rig import Cluster, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 4, "--shards", 2, "--disk-size", "64MiB") as c:
    waited = c.attempt("admin", "wait-healthy", "--timeout", "20s")
    promise(waited.returncode != 0, "wait-healthy returned 0, though the cluster has one metadata node")
