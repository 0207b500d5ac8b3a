# BUG-810: an import missed an overwrite that kept the size and the mtime

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** `cp -p` replaced a file during its import, which succeeded with rows of both versions. a3fa6a5 has the bug too.

**Cause.** The fix of BUG-611 compared only the size and the mtime.

**Fix.** The import hashes each file at its start, and again whenever the ctime or the inode differs. The ctime alone would stop an import at a `chmod` or a hard link.

**Test.** `TestNewChangeTimeStopsAnImportOnlyIfTheContentDiffers` failed without the fix.

**Cost.** One more sequential read of each file before the first row, and one after each change of its ctime; not measured.
