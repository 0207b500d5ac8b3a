# BUG-2031: a CSV import read codes as exponents

**Finder.** An independent tester (a model) of public bug reports of other systems.

**Symptom.** The key `12E3` replaced the row 12000.

**Cause.** It matches the syntax of a number.

**Fix.** Digits around one E make a column text, unless it is no key and another value has a point or a sign in a floating-point number.

**Test.** `TestKeyThatResemblesAnExponentStaysText`.

**Cost.** A column of only integers and values such as `1e5` is inferred as text.
