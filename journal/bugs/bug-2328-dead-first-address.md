# BUG-2328: a dead first address of etcd's name cut every node off

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** With three members behind one name, the death of the first one's host left every node unregistered, and no log failed over.

**Cause.** `net.Dialer` gives each address at least 2 s, which was the whole connection attempt. The store's and the nodes' names had the same fault.

**Fix.** Every outbound connection of a node starts an attempt on the next address after 250 ms or a failure, as in RFC 8305. Each new connection to etcd also begins at the next address, since a paused member still accepts connections.
The others keep the resolver's order, which can state a preference.

**Tests.** `TestDeadAddressesOfANameDoNotHideALiveOne`, `TestOnlyARotatingDialerStartsAtTheNextAddress` and `TestLateConnectionToAnotherAddressIsClosed`.

**Cost.** Each dead address before a live one adds 250 ms to a new connection. A node has one connection per name, so it still takes about 8 s to leave a member that dies, while a list of members hides that.
