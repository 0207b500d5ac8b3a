# BUG-806: behind nginx, a repeated write of some sizes was refused

**Finder.** An independent tester (a model) of the clients.

**Symptom.** Behind `grpc_pass`, pymilvus upserted 825 rows, deleted them, and upserted them again. The second upsert failed with "may be the resend". a3fa6a5 failed none.

**Cause.** The delivery PING followed the trailers. If nginx's buffer ended just after them, it never answered, so no delivery notice was sent. That is inferred from the period of 4,096 bytes and from the fix's effect.

**Fix.** A peer with nginx's SETTINGS (no header table, and the largest window) gets the PING before the trailers. nginx's ACK never showed delivery to its client.
The tester's scripts then passed on nginx 1.22 and 1.31, and so did that of BUG-768, with 22 restarts.

**Rejected.** That order for every client: an SDK could acknowledge the PING, lose the trailers, and resend a write whose notice was sent.

**Test.** `TestOnlyNginxGetsTheDeliveryPingBeforeTheTrailers` failed without the fix.

**Cost.** The fix depends on those SETTINGS. A balancer with others keeps the former order.
