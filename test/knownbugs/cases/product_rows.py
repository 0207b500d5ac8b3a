"""Creates the collection that the cases of SDK faults read."""

from pymilvus import DataType, MilvusClient


def create_products(client: MilvusClient, row_count: int) -> list[dict]:
    schema = (
        client.create_schema(enable_dynamic_field=True)
        .add_field("id", DataType.INT64, is_primary=True)
        .add_field("vector", DataType.FLOAT_VECTOR, dim=2)
        .add_field("score", DataType.DOUBLE, nullable=True)
        .add_field("details", DataType.JSON, nullable=True)
    )
    client.create_collection("products", schema=schema, consistency_level="Strong")
    values = {"score": 4.5, "details": {"size": 1}, "color": "red"}
    rows = [{"id": key, "vector": [key, 0]} | values for key in range(row_count)]
    client.insert("products", rows)
    return rows
