# BUG-823: a stored JSON value fails the reads of pymilvus

**Finder.** An independent tester (a model) of the SDKs saw that REST accepts `1e400`. A developer (a model) found its effect, and that of deep nesting.

**Symptom.** With pymilvus 2.6.17, reading a query's rows raised `number is infinity when parsed as double` if one had `1e400` or an integer of 401 digits, and `depth limit exceeded` for 1,100 nested arrays.
pymilvus 3.0.5, Java and Node read `1e400` as an infinity. Go, REST, export and import kept its text.

**Cause.** Both are valid JSON, but orjson refuses them.

**Fix.** Every write path refuses a JSON number that overflows a `Double`, and more than 255 levels of nesting. The object of a row's dynamic keys is one level.

**Failed attempt.** The first limit, 512, was above that of gson. An independent tester (a model) of values found that a dynamic key with 255 nested arrays failed a whole query of the Java SDK 2.6.13.
Java, pymilvus, Node, Go and REST read the deepest values that are now accepted: 255 levels in a field, and 254 in a dynamic key.

**Test.** `TestCheckValueRefusesJSONThatAnSDKCannotParse`.

**Cost.** The validation of a value of 120 bytes takes 0.53 µs instead of 0.31 µs. A program that wrote such values must store them as strings. Stored rows are unchanged, and the import of their export is refused.
