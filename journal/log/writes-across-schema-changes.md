# A write that meets a schema change

A write has one part for each log, and each owner passes the barrier of a change at its own time. In 0.6.0, a logged part exempted the others from the schema epoch, on the argument that the write precedes the change.
Independent testers (models) showed that the late part can follow writes that began after the change had returned: BUG-2003 to 2006 and 2205. A delete by filter crossed the epoch between its pages: BUG-2001 and 2002.

## The rule

Each part is logged under an epoch that its owner accepts, and has there the meaning that the client sent. A request that spans shards is not atomic, so no part has to precede the change.

| Write | After a refusal for its epoch | It stops with an unknown outcome if |
| --- | --- | --- |
| Insert or upsert | Its remaining rows are decoded for the current schema, with each dynamic key that has become a field in that field. | Its partition has another ID, a value does not fit its new field, or Go may have discarded a value. |
| Partial upsert | The same, with a new token and another read | The same, or only some rows have such a key. |
| Delete | By keys, it is sent again. By filter, it reads the keys of its page again. | It compiles to another filter. |

The request ID stays that of the first schema. A write without a logged part is repeated as a whole, unless that would discard the scan of a delete (BUG-2322).

An owner that takes over beside a damaged directory got the names from its predecessor without the epochs, and so accepted any. They are now among the names (`TestSuccessorBesideADamagedDirectoryRefusesAnEarlierSchemaEpoch`).
With a predecessor of 0.6.0, it keeps those that it has.

## Options

| Option | Verdict |
| --- | --- |
| Exempt a part only with its original token, or skip the keys that conflict | Wrong. After the drop of the write's partition has returned, a strong read still finds the key in `_default`. The part then arrives without a conflict, and removes it. |
| Continue a delete with the recompiled filter | Wrong. `tier == 'trial'` then deletes every row that has this default. |
| Log a change in each log | It would order everything, but 0.6.0 cannot decode such a record. |
| Stop a put whenever a dynamic key has become a field | Tried first, on an estimate of 1 failure in 2,300 writes. That is 1 for every 5 to 10 added fields under 8 writers, in a documented procedure (BUG-3100). |
| Build the remaining rows again | Chosen. None of 1,017 writes failed beside 20 added fields, in one run. |

A test of the first version showed that a dynamic column which is named `$meta`, and lacks `is_dynamic`, was not searched for masked keys.
