# BUG-2846: `verify` dropped interrupted snapshots before it checked the bucket

That step hid [BUG-2840](bug-2840-interrupted-snapshot-keeps-files.md), and was removed with its fix.
