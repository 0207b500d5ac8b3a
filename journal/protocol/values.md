# One model of values

## Problem

Nine scripts, each reproduced on fe14de3, showed a value that changed between the request, the store and the filter. Two of them deleted
rows that the client had not named: a `bytes` template became an empty list, and a filter read the first of two equal JSON keys while
clients read the last. Validation lived in the gRPC decoder, and import reached it by encoding each row to Milvus messages and back.

## Validation

`schema.CheckRows` checks columns, which every path produces anyway. Arrays are checked while they are formatted, so that their text
is not parsed again.

| Question | Options | Choice |
| --- | --- | --- |
| A repeated key in a write | Keep the last, or refuse | Refuse. After `--rename` or an added column, the order of the two is an accident. |
| The JSON validator | `encoding/json` accepts repeated keys and replaces surrogates; a scanner of our own; `jsontext` | `jsontext`, the future standard package, which refuses both. |
| An integer for a `Double` | Refuse every inexact one | Failed on paper: JavaScript writes the double 2^62 as 4611686018427388000. The shortest form is accepted too. |
| A string for a `JSON` field over REST | Parse every valid text, as Milvus does; refuse; parse only objects and arrays | The last. The released docs promised plain JSON values, so `"42"` must stay a string. |
| A `DECIMAL` above 15 digits | `Double` rounds; `VarChar` makes filters compare text; `JSON` | `JSON` keeps the digits and compares numbers. |

The first check of nested unknown fields would have refused every insert of pymilvus 3.0.5 with a nullable field: it repeats the null flags
in field 17 of `ScalarField`. That field is accepted only if its bytes equal the known flags, because in an array row it marks null
elements. The check costs 1.4 to 2.4 µs for a search with six parameters (`BenchmarkCheckKnownFields`, three runs on a loaded host).

Export used the validation of writes to decode its pages. With stricter rules it would have failed on stored rows, so it now only converts.

## Filters during a rolling restart

`color != "red"` must become unknown for a number, and released query nodes say true.

| Option | Effect |
| --- | --- |
| Change `IN` on the nodes | One search gets both rules, by shard. |
| A new operator behind a feature | Every `!=` on a dynamic key fails until each shard has a new replica. |
| The proxy adds a type test (chosen) | Any node gives the new result. |

`x < -Inf`, `x < ""` and `contains_any(x, [])` are false for a number, a string and an array, and unknown otherwise. No operator does that for
a boolean, but only negated conditions change, and there `x != true` is `x == false`. The added test would parse each row twice and make
the index range inexact, so new nodes fuse the two leaves. Likewise `x * 1.0` makes any node calculate in floats. Unsigned constants have no such
form, and need the feature `exact_numbers`. The first rule for it looked at the whole filter, and the differential test on released nodes
showed that a `Double` array beside a large key then failed, as every page of automatic keys would; it now looks at each comparison.
Repeated keys in stored rows have none either; a feature for them would cover every JSON filter.

Reading the last value of a key means that a match no longer ends the scan of an object. The scan continues only if the rest of the text
has the key or a backslash. On rows of 100 bytes, an unindexed `color == "c1"` went from 162–198 to 249–271 ns per row; searching for the quoted key
cost 257–309, because a quote is a frequent first byte. Decoding and checking 1,000 rows with 768 dimensions, an array and dynamic keys went from
5.0–7.0 to 4.0–4.2 ms. Each range is three runs on a host with a load average of about 50.

## Division

Dividing JSON numbers as floats always would make 1999 and 1999.0 agree everywhere. It would also make `delete("cents / 100 > 19")` remove
rows that Milvus and the released version keep. So arithmetic is in floats only if the comparison has a float, which is Milvus's rule.
