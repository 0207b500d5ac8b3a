"""Times tantivy on the corpus and the queries of BenchmarkSearch in internal/search/text.

Usage: python time_tantivy.py CORPUS, after `pip install tantivy`. CORPUS has one text per line.
"""

import re
import sys
import tempfile
import time
from pathlib import Path

import tantivy

QUERY_COUNT = 1000


def time_searches(texts: list[str], directory: str) -> None:
    builder = tantivy.SchemaBuilder()
    builder.add_text_field("text", index_option="freq")
    schema = builder.build()
    index = tantivy.Index(schema, path=directory)
    start_time = time.process_time()
    writer = index.writer(heap_size=2 << 30, num_threads=1)
    for text in texts:
        writer.add_document(tantivy.Document(text=text))
    writer.commit()
    writer.wait_merging_threads()
    index.reload()
    searcher = index.searcher()
    build_seconds = time.process_time() - start_time
    print(f"build: {build_seconds:.1f} CPU s, {searcher.num_segments} segments")
    samples = texts[:: len(texts) // QUERY_COUNT][:QUERY_COUNT]
    term_lists = [
        list(dict.fromkeys(re.findall(r"[^\W_]+", text.lower()))) for text in samples
    ]
    for k in (10, 100):
        for term_count in (1, 2, 4, 8):
            queries = [
                index.parse_query(" ".join(terms[:term_count]), ["text"])
                for terms in term_lists
            ]
            for _ in range(2):
                start_time = time.process_time()
                for query in queries:
                    searcher.search(query, k, count=False)
                seconds = time.process_time() - start_time
            print(
                f"k={k}/terms={term_count}: {seconds / QUERY_COUNT * 1e6:.0f} µs/query"
            )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as index_directory:
        lines = Path(sys.argv[1]).read_text().removesuffix("\n").split("\n")
        time_searches(lines, index_directory)
