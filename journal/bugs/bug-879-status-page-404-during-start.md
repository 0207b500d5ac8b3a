# BUG-879: `/status` returned 404 while a proxy started

**Finder.** An independent tester (a model) gave the lead, and a developer (a model) examined it.

**Symptom.** Polls at intervals of 20 ms got 404 ten times from a starting standalone node.

**Cause.** The routes were added with the components, after the node had joined the cluster.

**Fix.** They are added before the HTTP port opens. The same polls now get only 503 and then 200.

**Test.** `TestStatusPageIsUnavailableBeforeTheProxyJoins`. It uses the new hook, so it does not compile without the fix.

**Cost.** None.
