# BUG-2818: JSON numbers that differ after 16 digits were equal

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** A filter or a delete for `0.12345678901234567891` also selected `0.12345678901234567892`.

**Cause.** A filter read each JSON number that is no 64-bit integer as a double. Its constants travelled as doubles too.

**Fix.** A number that is written with more than 17 digits keeps its decimal text beside its double, and the text decides when two doubles tie. No program needs more digits to print a double.
That holds for scans, scalar indexes, lists, arrays and REST's templates. A constant is still rounded for a field of another type, which holds only the rounded value.

The text travels in `Expression.path`, which earlier query nodes ignore on a comparison. So they answer as before, and no read fails in a rolling restart. The hash of a delete omits it, so an earlier proxy recognizes the resend.

| Option | Why not |
| --- | --- |
| A new field of `ValueSet`, behind a feature | Such a filter would fail until a replica is upgraded, and after a rollback. |
| Take a long text for its double if it is that double's rounded expansion, as `%.20f` prints | About one decimal of 18 digits in 14 near 0.12 is such a text by chance, and would be ordered wrongly among its neighbours. |
| Order a double by its binary value | `0.10000000000000000001 < 0.1` would be true. A double therefore stands for its shortest decimal. |

**Tests.** `TestLongJSONNumbersAreComparedByAllOfTheirDigits` compares eight operators with exact fractions, and fails without the fix. So does `TestTemplateKeepsTheDigitsOfALongNumber`.

**Cost.** A value that was printed with `%.20f`, such as `0.10000000000000000555`, no longer equals `0.1`. A JSON number of over 17 characters takes one more pass, and a long one is parsed twice.

**Open: 16 and 17 digits.** `%.17g` prints 0.1 as `0.10000000000000001`, and a decimal type can mean that number exactly. Both send the same bytes, and `== 0.1` must select the first and not the second.
Writers of doubles are far more common, so they keep their meaning. `TestKnownBugJSONNumbersOf17DigitsWithOneDoubleAreEqual` is the expected failure. The protocol fixes float32 scores.
