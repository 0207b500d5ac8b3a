# BUG-3014: a Java write stored 0 instead of a field's default

**Finder.** An independent tester (a model) of the clients.

**Symptom.** pymilvus gave an Int8, Int16, Int32, Float or Double field a whole-number default. A Java row that omitted the field stored 0. Java also refused a row that omitted a JSON field with a default.

**Cause.** pymilvus sends such a default as `long_data`, and its ORM compares schemas, so the description repeated that member. The Java SDK reads only the member of the field's type, and fills the value in itself. For JSON it reads `string_data`.

**Fix.** A Java client gets each default in the member that it reads. Its bytecode parses a JSON default as an object, so any other JSON value keeps `bytes_data`, which it takes for no default.

**Rejected.** The type's member for every client but pymilvus. An export would then lose the sent form, and pymilvus's ORM would refuse the imported collection. No other SDK is known to fill in defaults.

**Test.** `TestJavaGetsEachDefaultInTheMemberOfItsFieldType`; 7 of its comparisons fail without the fix.

**Cost.** None. Rows that already hold 0 stay so, and a running Java client keeps its cached schema.
