# Logins that are not yet verified, and failed ones

## Problem

bcrypt cannot run on a connection's read loop, so a call with a login was admitted first and verified later. Strangers could reserve all request memory (BUG-2830).
Refusing unknown names on the read loop limited that, but refused new users (BUG-2502). All attempts shared one queue for bcrypt (BUG-2828).

## Verification before admission

| Option | Result |
| --- | --- |
| Stop reading the connection during the check | Connections share a poller, and behind a balancer one client would stall the others. |
| Grant the stream's window only after the check | The initial window is one setting for all streams, and 4 MiB keeps large writes fast. |
| Refuse each unverified call, and let the SDK repeat it | Every first login would fail once, and Node repeats a call for only 0.14 s. |
| Reserve the announced size from a second budget | A few bytes would again fill it, and exclude all first logins. |
| **Verify from the headers on, and buffer only what arrives** | Chosen. The stream gets no further window meanwhile. |

Headers and data have separate budgets of 32 MiB, of which one connection takes at most three quarters. A call whose data does not fit is still verified, so its repetition passes on the read loop.
A flood from several connections can still exclude first logins over gRPC while it lasts. Tokens and verified passwords do not use these budgets.

The first version refused an unknown method before the verification. `TestSecureClusterRefusesWrongCredentialsOnBothGenerations` showed that a wrong password then got another code than `UNAUTHENTICATED`.

## Failed checks

- Concurrent equal attempts share one check, and 4,096 failed ones are remembered with the hash that they were compared with. An outdated password so costs one comparison.
- The checks of one name from one host run in sequence, and a failed one takes at least 250 ms. At most 8 wait.
- Each user has at most one check in the queue for the processor.

| Option | Result |
| --- | --- |
| Compare a dummy hash for an unknown name | Random names would fill the queue for the processor, which they did not in 0.6.0. The fixed duration hides the name without that. |
| Lock a user after some failures | Anybody could lock out a service. The limit is by host, and never applies to a verified password. |
| Log each failure | A flood would fill the log. An unknown name may be part of a secret, so it is not logged. |

Timing still reveals a name if bcrypt, with its queue, takes more than 250 ms. Behind a load balancer, guesses for a name can refuse that user's first login on a proxy.

## Measurements

48 clients repeated a wrong password. Another user's first login took 4.6 to 4.7 s in 0.6.0. It now took 0.36 to 0.70 s in three runs, and 0.24 s without those clients, on a host with a load of 200 on 32 cores.
