# Import formats

Users arrived with CSV, gzip, JSON arrays, Spark directories and the output of pymilvus's bulk writers, and each needed a conversion script.

| Decision | Reason |
| --- | --- |
| CSV types come from every row of every file | A type from a sample stops the import at a late `01067`, after the collection exists. The cost is a second pass. |
| Only JSON's number syntax is a number | Postal codes and telephone numbers keep their text. A column of decimals with an integer of over 15 digits is text too, since a `Double` could round it. |
| No detection of the separator or of a title row | Vectors contain commas and spaces, so a guess would be wrong silently. The error names `--delimiter`. |
| A string or struct is inferred as the vector only if no list exists, or its name says so | `"[17]"` is more often a reference than a vector. |
| NumPy files are columns if one has a single axis | Such a file was an error before, so no earlier command changes its meaning. Two vector columns without a scalar are still further rows. |
| An object is downloaded, twice | Parquet reads through small range requests are slow, and the checks before the first row need the whole file. Keeping all downloads would need space for the dataset. The content hash detects a replacement between the two. |
| Table formats are refused | Their directories hold replaced and deleted rows, which only their logs identify. |

## Checks

With pymilvus's `LocalBulkWriter`, 20 rows with scalars, JSON and dynamic keys in two commits, in each of its five file types, gave the rows of a plain insert.
CSV and NumPy did so from S3 too. With `--create`, a JSON column of the writer's Parquet and NumPy files becomes `VarChar`, because they store it as a string.

Of 71 variants of one CSV file, none crashed or lost a value. Currency signs, thousands separators and `NaN` make a new column `VarChar`, as the
notice of the creation shows. Line ends of CR alone were refused.

A later run of 245 variants of a CSV, a TSV, a JSON Lines and a JSON file led to these rules:

| Input | Before | Now |
| --- | --- | --- |
| The key's header is `ID` | The rows were numbered, so a second import of a changed file matched no row. | It is the key. |
| One `NaN`, `NA` or `NULL` among numbers | The column became `VarChar`, and no range filter matched. | Null. A column of only such markers stays text, since `NA` is also Namibia. |
| CSV with line ends of CR alone | An error about quotes | Read. The first line end outside of quotes decides. |
| An object without an ETag | Every range was retried. | A matching `Content-Range` proves the response too. |

Another separator, a title row and `NaN` in JSON remain errors that name the cause.

## The resulting rules

### Formats

The extension selects the format, unless `--format` does. JSON and CSV may be compressed with gzip (`rows.csv.gz`).

| Format | Import reads | Export writes |
| --- | --- | --- |
| `parquet` | Files from pyarrow, pandas, DuckDB and polars. A vector is any list of numbers, float16 included. A pandas index is a column. An unnamed one, except the default 0, 1, ..., needs `--rename __index_level_0__=FIELD` or `--ignore __index_level_0__`. Structs and maps become JSON; dates, times (up to `24:00:00`) and UUIDs become strings. Durations, periods, intervals, 128-bit integers and other fixed-size binary values are refused by name, as are INT96 timestamps outside the years 1678 to 2261 and decimals or float16 values encoded with `DELTA_BYTE_ARRAY`. Page checksums are verified before the first row is sent. | Every field, with page checksums. Dynamic keys are the JSON column `$meta`. The schema and indexes are in the file's metadata. |
| `jsonl` | One object on each line, with or without a byte order mark, CRLF and blank lines. Also one array of objects, alone or as `{"rows": [...]}`. | Every field, and the dynamic keys beside them. A null is an absent key. The schema and indexes are in `FILE.schema.json`. |
| `csv`, `tsv` | UTF-8 or UTF-16 with a header; see CSV. | |
| `npy` | A two-dimensional array of floats or integers, in either byte order, in C or Fortran order. Adjacent files of one directory are the columns of one table, named as the files are, if one of them has a single axis: `id.npy`, `vector.npy`. | One vector field as float32, in key order, without keys. |
| `fvecs` | Vectors of one dimension. | As for `npy`. |

A vector may also be text (`[1, 2]`, `[1 2]`, `{1,2}`, `(1,2)`) or the struct of Spark ML, dense or sparse.
The output of pymilvus's bulk writers is accepted in each file type.

A column goes to the field of its name, or else becomes a dynamic key; without a dynamic field that is an error.
An absent or null value takes the field's default, or is null. Outside CSV and vectors, strings and numbers are never converted to each other.
Values lists what each type refuses.

An invalid row, or a change of the file, stops the import. No later row is sent. Rows count from 1, and in JSON Lines and CSV they are line numbers:

```
seguectl: part-2.jsonl: row 5120: field "vector": the dimension is 767, expected 768
```

### Partitioned datasets

```sh
seguectl import dataset --collection products   # dataset/category=shoes/year=2026/part-0.parquet
```

The `NAME=VALUE` directories directly above a file are columns of its rows, as Hive, Spark and pyarrow write them. `--rename` and `--ignore` apply.
Names and values are percent-decoded, and `__HIVE_DEFAULT_PARTITION__` is null. A value is converted to the type of its field. For a new field or a
dynamic key, the column is an integer, a float or a boolean if that keeps the text of every value among the files, and otherwise a string: `month=01` stays `"01"`.
A column of the file, or a key of a line, overrides a directory. A file that `export` wrote takes from its directories only the declared fields that it lacks.

### Creating the collection

`--create` creates an absent collection from the first file that is an export or has a row. It uses the stored schema, or infers one:

| Part | Inferred as | Flag |
| --- | --- | --- |
| Primary key | The column `id`. Without it the rows are numbered, and the collection has automatic IDs, except for `npy`, `fvecs` and `--first-key`. | `--key-field` |
| Vector | The only list of numbers in the first row, or the only one with `vec` or `emb` in its name | `--vector-field` |
| Metric, shards | `COSINE`, 4 | `--metric`, `--shards` |
| Other columns | Nullable fields for Parquet, CSV and NumPy columns (lists are JSON), dynamic keys for JSON Lines | `--rename`, `--ignore` |
| `DECIMAL` and `UINT64` columns | `Int64` for whole decimals of up to 18 digits, `Double` for others of up to 15, and otherwise `JSON`, which keeps every digit | |

A stored schema gets at most 256 shards, which split again as they grow. Properties, index parameters and a second partition key that only
fe14de3 accepted are omitted with a notice. A field named `true` or `false` needs `--rename`. A vector field whose index was dropped
gets an index with its metric.

`--metric` and `--shards` override a stored schema. A flag that cannot have its effect stops the import before its first row:

| Flag | Refused if |
| --- | --- |
| `--metric` | The collection exists, and a vector field (of `--vector-field`, or any) has another metric or no index |
| `--shards` | The collection exists with fewer shards |
| `--key-field`, `--vector-field` | The stored schema or the collection has no such key or vector field |
| `--delimiter` | No file is CSV or TSV |
| `--first-key` | Every file has keys |
| `--replace` | `--first-key` is absent |
| `--rename`, `--ignore` | No file has the column. Any line of JSON Lines may have it, so there the import ends with a notice. |
