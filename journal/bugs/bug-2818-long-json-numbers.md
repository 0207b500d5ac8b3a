# BUG-2818: JSON numbers that differ after 16 digits are equal

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** A filter or a delete for `0.12345678901234567891` also selects `0.12345678901234567892`.

**Cause.** A filter reads each JSON number that is no 64-bit integer as a double. Its constants travel as doubles too.

**Open.** No fix was built. These were examined by reading:

| Option | Why not yet |
| --- | --- |
| Compare the decimal text when the doubles tie | A writer that prints 17 digits stores 0.1 as `0.10000000000000001`, which `== 0.1` would no longer select. |
| The same, only for text of over 17 significant digits | The best option. It needs a new kind of constant behind a feature bit, and a new order in the scalar indexes and the group keys. There was no time. |
| Refuse such a constant | `== 0.1` would still select `0.10000000000000000001`. It also refuses programs whose values differ in earlier digits. |

**Test.** `TestKnownBugJSONNumbersThatDifferAfter16DigitsAreEqual`.
