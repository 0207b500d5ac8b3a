# BUG-415: the manual contradicted itself

**Finder.** An independent tester (a model) of the manual, which listed 17 contradictions.

| Resolution | Subjects |
| --- | --- |
| The system changed | Automatic keys (BUG-105), copies of the bucket (BUG-115), certificate renewal under systemd (BUG-318) |
| The text was corrected | `conversion limit`, the alerts on damage, index builds, REST's default level, the roles of an upgrade, the restart order, the Kubernetes manifest (BUG-414), a backup of etcd |
| A known issue still breaks the stronger statement | Late REST writes (BUG-112), iterators (BUG-404), the end of a rollback (BUG-405), mixed releases (BUG-123), and so "never a right answer" |
| Unchanged | A refused write that is accepted in part was not reproduced. `converted` is true before an upgrade. |

The changelog now states that a comparison of JSON objects is unknown. The text corrections have no test.
