# BUG-308: one isolated etcd member stopped writes

**Finder.** An independent tester (a model) of outside services.

**Symptom.** Behind one endpoint for three members, the nodes that were connected to an isolated follower stayed unregistered. A proxy
among them missed the election, kept its old routing, and failed every write.

**Cause.** The member answered keepalive pings, so gRPC kept the connection although every call timed out.

**Fix.** A node that cannot obtain a lease closes its connections to etcd, and dials again.

**Test.** `TestANodeLeavesAMemberThatAnswersOnlyPings`.

**Limit.** The node reconnects only after its lease has expired and a new one has timed out, which takes about 10 s.

## A node that reaches no member

It learned of no new leader. It now asks three nodes of its last directive each second, and follows a leader of its cluster with a later epoch. It also reports that it lacks etcd, so that
`status` names it and it gets no new log. If all of those nodes are gone, or of an earlier release, it has nobody to ask.

**Tests.** `TestANodeWithoutEtcdFollowsOnlyALaterLeaderOfItsCluster`, `TestNodeWithoutEtcdGetsNoLog`, and the case `proxy_without_etcd_misses_new_leader`.
