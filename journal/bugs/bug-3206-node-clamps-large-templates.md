# BUG-3206: the Node SDK sends other numbers for large templates

**Finder.** An independent tester (a model) of long JSON numbers. 0.7.0 has it too.

**Symptom.** Node stored 165 doubles from 1e-25 to 1e30 in a dynamic key, and looked each up by a literal and by a template. 45 of the 330 lookups missed or failed.

| Lookups | Numbers | Cause |
| --- | --- | --- |
| 33 templates | Beyond ±2^63 | `formatExprValues` sends each whole number as an `int64`, which protobuf clamps. `a > {1e21}` becomes `a > 9223372036854775807`, so a delete removed too many rows. |
| 6 templates | From 2^53 to 2^63 | `JSON.stringify` writes 652309232975322500, and the template has the double's value, 652309232975322496. Both are exact integers. |
| 6 literals | From 2^64 to 1e21 | JavaScript prints them without an exponent. The filter is refused with a clear error. |

**Fix, in part.** A Node delete is refused if a template has a limit of `int64`, and the filter compares such a limit with a float or a JSON value. No JavaScript number is 2^63 - 1.
This also refuses a delete by `price < {Number.MAX_VALUE}`, whose bytes are those of any other large bound.

A second independent tester (a model) passed that check with constant arithmetic (`amount > {x} * 0.5`) and with whole arrays, in which the limit no longer appears. So the filter is parsed again with each limit reduced,
and the delete is also refused if any other constant changes. A comparison of two constants that has one result for both values was still missed. [BUG-3520](bug-3520-node-delete-calculates-with-clamped-template.md) replaced this check.

**Open.** Reads are answered, because that bound is a usual way to say "no limit", and is right for all rows below 2^63. The server cannot recover the number.
The second row cannot be recognized at all: both calls are valid with those integers.

**Tests.** `TestNodeDeleteWithANumberThatMayBeClampedIsRefused` and `TestKnownBugNodeQueryWithAClampedNumberIsRefused`.
