# BUG-3520: a Node delete that calculated with a clamped template removed other rows

**Finder.** An independent tester (a model) of the clients and connectors. 0.7.0 has it too.

**Symptom.** With the budget `1e21`, `price > {budget} / units` and `{budget} / units < 1e19` deleted rows that they exclude. So did `{budget} < 1e20 and units > 1`.

**Cause.** The check of [BUG-3206](bug-3206-node-clamps-large-templates.md) looked for unsafe uses in the folded filter, by parsing it with two values of the limit. Arithmetic with an integer field looked like a comparison, and a folded comparison left no trace.

**Fix.** The check allows instead of forbidding. The filter is parsed with a placeholder field for each limit, which cannot be folded. A placeholder may only be compared directly with an integer field. An Int64 can equal the limit, so it allows only the
operators that do not separate that value from the other integers. A list with a limit is refused.

**Tests.** `TestNodeDeleteWithANumberThatMayBeClampedIsRefused` and `TestNodeDeleteIsRefusedIfAnInt64AtTheLimitDependsOnTheClampedNumber`.

**Cost.** A Node delete by `id < {Number.MAX_VALUE}`, or by a list with such a number, is now refused; `<=` works. Other deletes do no more work.
