# BUG-2818: JSON numbers that differ after 16 digits are equal

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** A filter or a delete for `0.12345678901234567891` also selects `0.12345678901234567892`.

**Cause.** A filter reads each JSON number that is no 64-bit integer as a double. Its constants travel as doubles too.

**Open.** b4964319 compared every number of over 17 digits exactly, and was undone before any release. An independent tester (a model) of the fix found two bugs within 10 minutes, each worse than this one:

- Java 17 prints many doubles with 18 digits, such as `1.7124249292419561E18`. Such a stored value no longer equalled the same double as a template: 8 of 40 rows matched. The design had assumed that no program prints more than 17.
- An earlier proxy sends a long constant rounded, and the node compared that with the stored digits. In a rolling restart, a delete by `amount != 1234.567890123456789012` removed the row that it excludes.

These were examined by reading:

| Option | Why not yet |
| --- | --- |
| Compare the decimal text when the doubles tie | A writer that prints 17 digits stores 0.1 as `0.10000000000000001`, which `== 0.1` would no longer select. |
| Compare the text only if both the constant and the stored number have over 17 digits | It avoids both bugs, and is left to try. |
| Refuse such a constant | `== 0.1` would still select `0.10000000000000000001`. It also refuses programs whose values differ in earlier digits. |

**Test.** `TestKnownBugJSONNumbersThatDifferAfter16DigitsAreEqual`.
