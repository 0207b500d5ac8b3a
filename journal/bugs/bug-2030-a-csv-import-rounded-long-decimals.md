# BUG-2030: a CSV import rounded long decimals

**Finder.** An independent tester (a model) of public bug reports of other systems.

**Symptom.** With `--create`, `1.000000000000000001` became 1.

**Cause.** Each number that parsed was a `Double`.

**Fix.** It is one only if the nearest double prints as its digits, in the shortest form or with as many digits. Otherwise the column is `JSON`.

**Test.** `TestDelimitedTextKeepsItsValuesOrIsRefused`.

**Cost.** Up to two conversions for each number of over 15 digits.
