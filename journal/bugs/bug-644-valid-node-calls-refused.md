# BUG-644: valid Node calls are refused

**Finder:** an independent tester (a model) of the fixes. No release has this bug.

**Symptom.** A delete with `id in {values} and price in [9.99, 19.99]` was refused, and so was a JSON field with `default_value: null`.

**Cause.** The check of [BUG-122](bug-122-node-truncates-template-lists.md) did not relate the template to the compared field. Node sends every JSON default, including null, without data.

**Fix.** The check parses the filter again with longer template lists, and refuses only if a constant grows that is compared with something other than an integer. An empty default is
accepted for a field that is not nullable, since a row without its value is refused anyway.

An independent tester (a model) of applications showed that `id % 1000 in {values}` was still refused. Arithmetic on integers, except for `**`, now counts as an integer.

**Tests:** `TestNodeDeleteWithAListThatMayBeTruncatedIsRefused`, `TestEmptyDefaultOfARequiredJSONFieldIsAccepted`.

**Cost:** a second parse of each Node delete; not measured.

**Remaining.** Two valid calls stay refused, because their faulty forms look the same and lose data silently: a delete with a template list of integers on a dynamic, JSON or floating-point
field, and `default_value: null` on a nullable JSON or array field. `node_refusals_test.go` has an expected failure for each.
