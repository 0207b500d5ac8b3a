"""A product search on Segue with pymilvus. README.md in this directory explains each command."""

import argparse
import os
from typing import Any

from catalog import generate_variants
from embedding import DIMENSION, EmbeddingModel
from pymilvus import (
    AnnSearchRequest,
    DataType,
    Function,
    FunctionType,
    MilvusClient,
    RRFRanker,
)

COLLECTION_NAME = "shop_variants"
PAGE_SIZE = 5


def create_collection(client: MilvusClient) -> None:
    schema = client.create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("product_id", DataType.INT64)
    schema.add_field("category", DataType.VARCHAR, max_length=32)
    schema.add_field(
        "title",
        DataType.VARCHAR,
        max_length=256,
        enable_analyzer=True,
        enable_match=True,
        analyzer_params={"type": "english"},
    )
    schema.add_field("price", DataType.DOUBLE)
    schema.add_field("stock", DataType.INT64)
    schema.add_field("embedding", DataType.FLOAT_VECTOR, dim=DIMENSION)
    schema.add_field("keywords", DataType.SPARSE_FLOAT_VECTOR)
    schema.add_function(Function("bm25", FunctionType.BM25, ["title"], ["keywords"]))
    indexes = client.prepare_index_params()
    indexes.add_index("embedding", "AUTOINDEX", metric_type="COSINE")
    indexes.add_index("keywords", "SPARSE_INVERTED_INDEX", metric_type="BM25")
    client.create_collection(
        COLLECTION_NAME, schema=schema, index_params=indexes, num_shards=2
    )


def load_catalog(client: MilvusClient, _: argparse.Namespace) -> None:
    if not client.has_collection(COLLECTION_NAME):
        create_collection(client)
    variants = generate_variants()
    vectors = EmbeddingModel().embed_texts([variant["title"] for variant in variants])
    for variant, vector in zip(variants, vectors, strict=True):
        variant["embedding"] = vector
    client.upsert(COLLECTION_NAME, variants)
    print(f"loaded {len(variants)} variants")


def search_products(client: MilvusClient, arguments: argparse.Namespace) -> None:
    """Prints the best variant in stock of each of the best products."""
    # Templates keep the customer's text out of the filter's syntax.
    expression = "stock > 0 and price <= {max_price}"
    values: dict[str, Any] = {"max_price": arguments.max_price}
    if arguments.brand:
        expression += " and TEXT_MATCH(title, {brand})"
        values["brand"] = arguments.brand
    if arguments.min_rating:
        expression += " and rating >= {min_rating}"
        values["min_rating"] = arguments.min_rating
    queries = {
        "embedding": EmbeddingModel().embed_texts([arguments.query]),
        "keywords": [arguments.query],
    }
    requests = [
        AnnSearchRequest(data, field, {}, 4 * PAGE_SIZE, expression, values)
        for field, data in queries.items()
    ]
    hits = client.hybrid_search(
        COLLECTION_NAME,
        requests,
        RRFRanker(),
        limit=PAGE_SIZE,
        group_by_field="product_id",
        output_fields=["title", "price", "stock"],
        consistency_level="Strong",
    )[0]
    for hit in hits:
        print(
            "{id:4}  {price:7.2f}  {stock:3} left  {title}".format(
                **hit["entity"] | {"id": hit["id"]}
            )
        )


def update_variant(client: MilvusClient, arguments: argparse.Namespace) -> None:
    """Writes only the given fields, so a price feed and a stock feed can run at once."""
    changes = {name: vars(arguments)[name] for name in ("price", "stock", "rating")}
    row = {name: value for name, value in changes.items() if value is not None}
    client.upsert(COLLECTION_NAME, [{"id": arguments.id, **row}], partial_update=True)
    print(f"updated variant {arguments.id}")


def add_ratings(client: MilvusClient, _: argparse.Namespace) -> None:
    """Adds a field while the shop serves. It is null until a variant gets a rating."""
    client.add_collection_field(
        COLLECTION_NAME, "rating", DataType.DOUBLE, nullable=True
    )
    print("added the field rating")


def add_storefront(client: MilvusClient, arguments: argparse.Namespace) -> None:
    """Creates a user that can search, but can neither change nor drop the catalog."""
    client.create_user("storefront", arguments.password)
    client.grant_role("storefront", "read_only")
    print("added the user storefront")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--uri", default="http://127.0.0.1:19530")
    parser.add_argument("--tls-ca", help="PEM file that verifies an https URI")
    commands = parser.add_subparsers(required=True)
    commands.add_parser("load").set_defaults(run_command=load_catalog)
    search = commands.add_parser("search")
    search.set_defaults(run_command=search_products)
    search.add_argument("query")
    search.add_argument("--brand")
    search.add_argument("--max-price", type=float, default=1e9)
    search.add_argument("--min-rating", type=float)
    update = commands.add_parser("update")
    update.set_defaults(run_command=update_variant)
    update.add_argument("id", type=int)
    update.add_argument("--price", type=float)
    update.add_argument("--stock", type=int)
    update.add_argument("--rating", type=float)
    commands.add_parser("add-ratings").set_defaults(run_command=add_ratings)
    storefront = commands.add_parser("add-storefront")
    storefront.set_defaults(run_command=add_storefront)
    storefront.add_argument("password")
    return parser.parse_args()


if __name__ == "__main__":
    parsed = parse_arguments()
    token = os.environ.get("SEGUE_TOKEN", "")
    tls_options = {"server_pem_path": parsed.tls_ca} if parsed.tls_ca else {}
    parsed.run_command(MilvusClient(parsed.uri, token=token, **tls_options), parsed)
