# BUG-802: one isolated etcd member blocked every start of a node

**Finder.** An independent tester (a model) of faults under load.

**Symptom.** With three endpoints in `--etcd`, and one member without its peers, no restarted node was ready after 60 s. a3fa6a5 has the same fault.

**Cause.** The client sends calls to the members in turn, and a member without a leader holds a call until its timeout. Binding needs three consecutive calls.

**Fix.** Every unary call requires a leader, and is repeated after that refusal. etcd refuses before it proposes, so a write of an ownership key is still applied at most once.
A repetition after a timeout would break that, and was rejected. Calls to a member can therefore still time out until it has noticed the loss of its leader.

**Test.** `TestCallsSucceedWhileOneMemberHasNoLeader`. The tester's case passes on three members of etcd 3.4.

**Cost.** During an election of etcd, each waiting call is repeated about ten times a second.
