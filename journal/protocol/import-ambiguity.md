# Input files that have two readings

The import guessed silently in several places. It now takes the only valid reading, or refuses with the remedy. No flag was added.

## The record reader

`encoding/csv` converts CRLF inside of quotes, and has no option against that. A filter in front of it would have to track the quotes, and so be a reader itself.
Treating each CR as a line end was rejected: a file with LF may have a lone CR in a value, which earlier releases stored. The first line end therefore decides.

## Quotes in TSV

PostgreSQL and shell tools write TSV without quoting, and pandas, DuckDB and spreadsheets with it.

| Value | Reading |
| --- | --- |
| `5" screen` | Text: no quoting writer produces it. A quoted value in the same file is refused. |
| Any quoted value below a quoted header | Quoted |
| `"Hello"` | Refused: a quoting writer would have omitted the quotes. |
| A quoted value whose lines would each be a whole row | Refused |
| Any other quoted value | Quoted. `"a, b"` may be text, but refusing it would refuse each file of a spreadsheet. |

The first version refused each value with both a tab and a line end, and each value without a comma or a quote. A tester showed that pandas writes the former for source code,
and that DuckDB quotes a `#`.

## Other wrong guesses

- Each `metadata/*.metadata.json` beside an input was taken for Iceberg's. Other programs write such files, so only Iceberg's two forms of names count above an argument.
- `--create` refused each `uint8` column. An odd length is no 16-bit vector, and a single NumPy matrix is not the bulk writer's layout.

## What an export still lacks

A file has neither the partition of a row nor a dynamic value that a field masks, and the export says so. A partition column and its routing on import would be a new feature.
A created collection has the masking field from its start, so it cannot store the masked key.
