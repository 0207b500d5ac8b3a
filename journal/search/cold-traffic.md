# The first traffic on a cold cluster

The leader keeps the efforts and the filter uses in etcd, so that both outlast a restart of all nodes.
