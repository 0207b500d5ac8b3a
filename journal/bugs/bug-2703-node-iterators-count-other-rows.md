# BUG-2703: Node's iterators repeat or omit rows with partition_names or db_name

**Finder.** An independent tester (a model) of the clients.

**Symptom.** A query iterator over 3 rows of a partition returned them twice. With `db_name`, it returned 3 of 6, and the search iterator none.

**Cause.** In 2.6.17, both take their row count without the partitions or the database.

**State.** Open, and listed under BUG-221. The server gets valid requests.

**Test.** `node_iterators_count_other_rows.py`, an expected failure.
