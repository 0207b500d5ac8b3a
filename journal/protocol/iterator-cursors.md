# Unescaped keys in the cursors of iterators

A query iterator's cursor is a part of its filter, and no SDK escapes the key ([BUG-3521](../bugs/bug-3521-iterator-misreads-unescaped-cursor.md)). From the SDKs' sources:

| SDK | Later page | Mark |
| --- | --- | --- |
| pymilvus 2.6.17, Go | `(FILTER) and KEY > "LAST"` | The parameter `iterator` |
| pymilvus 3.0.5, Java | `KEY > "LAST" and (FILTER)` | That parameter, which is false while they skip an offset |
| Node | `KEY > 'LAST' && FILTER` | None |

The first page is the application's filter alone, which can have the same form with proper escapes.

## Options

| Option | Why not |
| --- | --- |
| Always read that form verbatim | `id > "a" and color == "red"` would be one key, and a correctly escaped bound would change. |
| Refuse every cursor with a backslash | No collection of Windows paths could be iterated. Node 2.6.17 starts again after a refusal, so it would repeat rows. |
| Put the length of the application's filter into the session timestamp | Only pymilvus and Java return that. |

## Decision

A cursor is the key of a row, so the proxy looks up each possible key, as spelled and with its escapes decoded. Only a page with a quote or a backslash in such a key pays for that.

| Rows found | Result |
| --- | --- |
| One | That reading. If its quotes also form a valid filter that selects other rows, a refusal |
| Several | A refusal |
| None, and the string is invalid only because of its backslashes | Verbatim |
| None, and the string is valid | Answered if both readings select the same rows, and otherwise refused |
| None, and the key has a quote | The filter as it is written, which is usually an error |

Two cases are still misread, and both need the cursor's row to be deleted between two pages: its decoded spelling is the key of another row, or its quotes form another valid filter.

The first search iterator appends `KEY not in ["A","B"]`. Its later pages have a handle, so that list is always read verbatim. A key with `","` is divided, and so is not excluded; the page that returns it again is refused.

## Check

150 keys in each of 18 collections had backslashes, quotes, a final backslash and the SDKs' own separators. In 80 scenarios each for Go, Java and Node (2.6.17 and 3.0.6), and 40 each for three versions of pymilvus, every query
iterator was right, except for Node's [limit](../bugs/bug-3526-node-query-iterator-exceeds-limit.md). The first attempt at the search iterator failed in 22 of 80 scenarios, where an unescaped quote exposed a later key with the text
` and pk not in [`. The operator now counts only before a quote, and all passed.

## Regression, never released

An independent tester (a model) of the fix stored the key `' && tenant == 'b`. Node's valid query `id > '' && tenant == 'b'` then lost its second condition, and returned every tenant's rows.
The wrong guess was that a stored key proves a cursor: any writer can store one. Such a page is now refused (`TestStoredKeyDoesNotReplaceTheConditionsOfAValidFilter`), and the key `a" or id > "` has moved to that test from one that asserted the bug.
A stored key with backslashes can still move an application's own escaped bound, but removes no condition.

## The filter's length in the session timestamp (0.9.0)

The stored keys cannot decide two cases: a deleted cursor whose escapes form another key, and a stored key that spells a client's filter. So the third option above is now built for the SDKs that allow it.

pymilvus 2.6.17 and 3.0.5, and Java 2.6.13, begin with a request that has the application's filter, a limit of 1 and no timestamp. They return its session timestamp in every page, at every consistency level.
The 18 logical bits of that timestamp now have 1 plus the filter's length. A page of that length has no cursor, and in a longer one the length gives the cursor's range. No lookup is needed.

| Option | Why not |
| --- | --- |
| A hash of the filter | One page in 262,143 would be taken for the filter alone. |
| Take each request without a timestamp for the first | Go sends none in any page, and pymilvus before 2.5 may not either. The rule needs the SDK's user agent and the limit of 1. |

The stored keys still decide for a timestamp of an earlier proxy, whose bits are 0, and if the page does not have the form that the length implies. An earlier proxy ignores the bits.
The first attempt missed that Java puts a space inside each parenthesis, so its filtered iterators still failed after a delete. On real processes, six iterators of Java and pymilvus 2.6.17 that deleted each page failed before, and none after.
A pymilvus checkpoint file has the timestamp, so it must be resumed with its own filter for the exact reading.

**No fix exists for Node and Go.** Neither returns anything but the key. Node's first page for the filter `tenant == 'b'` is `id > '' && tenant == 'b'`. Its page after the key `' && tenant == 'b`, without a filter, has the same bytes,
and the two need different rows. Either answer is wrong for one of them, so the refusal stays. A deleted cursor likewise equals an application's own escaped bound. Only a Node query without a limit is certainly no page, and it is now read as written.

An independent tester (a model) showed both silent cases on real processes. Refusing them was considered, and would fail more valid calls than it saves:

| Case | A refusal would also fail |
| --- | --- |
| Node's escaped bound `id > 'docs\\file091'` returned 50 rows instead of 4, because a key had both backslashes. 0.7.0 was right. | Every Node iterator over keys with doubled backslashes, and 2.6.17 then starts again and repeats rows |
| A deleted cursor is decoded to the key of another row. In pymilvus, that returned 10 of 100 rows, and now returns all. | Every Node program that pages by a correctly escaped last key |
