# BUG-3525: Node and pymilvus convert the elements of a template list

**Finder.** An independent tester (a model) of the clients and connectors. 0.7.0 has it too.

**Symptom.** A delete by `price in {values}` with `[19.99, null]` also removed the rows with the price 0.

**Cause.** Node types a list by its first element, and protobuf converts the others. pymilvus 3.0.1 and 3.0.5 take a string in a mixed list for JSON text.

**State.** Open, inside the SDKs, and on the clients' page. The request is that of a valid list such as `[19.99, 0]`, so a refusal would refuse valid deletes.

**Test.** `mixed_template_list_deletes_other_rows` in `test/knownbugs` is the expected failure.
