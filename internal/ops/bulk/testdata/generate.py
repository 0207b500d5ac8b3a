"""Write the Parquet files of TestParquetFromOtherPrograms. Needs pyarrow, pandas, duckdb and polars."""

import duckdb
import numpy
import pandas
import polars
import pyarrow
import pyarrow.parquet

vectors = numpy.array([[1, 2], [0.5, -4], [2**-24, 6]], "float32")
keys, labels = [0, 1, 2], ["a", None, "é"]
halves = pyarrow.FixedSizeListArray.from_arrays(pyarrow.array(vectors.ravel().astype("float16")), 2)
table = pyarrow.table({"id": keys, "vector": halves, "label": pyarrow.array(labels).dictionary_encode()})
pyarrow.parquet.write_table(table, "pyarrow-float16.parquet", compression="zstd", row_group_size=2)
frame = pandas.DataFrame({"vector": list(vectors.astype("float64")), "label": labels})
frame.rename_axis("id").to_parquet("pandas-range-index.parquet")
frame.assign(id=keys).iloc[[2, 0, 1]].to_parquet("pandas-unnamed-index.parquet", compression="gzip")
polars.DataFrame({"id": keys, "vector": vectors, "label": labels}).write_parquet("polars.parquet")
duckdb.sql("COPY (SELECT id::INT id, vector::FLOAT[2] vector, label FROM 'polars.parquet') TO 'duckdb.parquet'")
wide = polars.Series([1, 2, 3], dtype=polars.Int128)
lengths = polars.Series([1, 2, 3], dtype=polars.Duration)
polars.DataFrame({"id": keys, "vector": vectors, "wide": wide, "length": lengths}).write_parquet("polars-refused.pq")
