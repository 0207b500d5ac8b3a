"""A conversion to generation 2 changes the hits of approximate searches. Without any write, pages by offset that span it repeat
one row and skip another. With `control`, the nodes are restarted on generation 2, but nothing is converted."""

import time

from fault_helpers import is_control
from harness import Cluster, report_result
from page_helpers import PAGE_SIZE, create_products, generate_vectors, search_page

QUERY_COUNT, PAGE_COUNT = 3000, 4

with Cluster("--query-cores", 2, generation=1) as cluster:
    client = cluster.create_client()
    create_products(cluster, client)
    time.sleep(13)  # The idle rebuild of the merged indexes.
    queries = generate_vectors(QUERY_COUNT)
    pages = [search_page(client, queries, 0)]
    cluster.run_dev("upgrade", "--until", "restarted" if is_control else "converted")
    pages += [
        search_page(client, queries, page_index) for page_index in range(1, PAGE_COUNT)
    ]
    listed_keys = [set().union(*query_pages) for query_pages in zip(*pages)]
    repeating_count = sum(len(keys) < PAGE_SIZE * PAGE_COUNT for keys in listed_keys)
    skipping_count = sum(
        not keys.issuperset(first_page)
        for keys, first_page in zip(listed_keys, search_page(client, queries, 0))
    )
    report_result(
        "no repeated or skipped row",
        f"of {QUERY_COUNT} searches, {repeating_count} repeat a row, and {skipping_count} skip one of the best {PAGE_SIZE}",
        repeating_count + skipping_count > 0,
    )
