"""Checks langchain-milvus."""

import pytest
from local_cluster import LocalCluster

pytest.importorskip("langchain_milvus", reason="it is installed only beside pymilvus 3")

from langchain_core.embeddings import DeterministicFakeEmbedding
from langchain_milvus import Milvus


@pytest.mark.parametrize("enable_dynamic_field", [False, True])
def test_vector_store(
    cluster: LocalCluster, name: str, enable_dynamic_field: bool
) -> None:
    store = Milvus(
        DeterministicFakeEmbedding(size=32),
        collection_name=name,
        connection_args={"uri": cluster.get_uri()},
        enable_dynamic_field=enable_dynamic_field,
    )
    texts = [f"product {number}" for number in range(50)]
    keys = [f"key{number}" for number in range(50)]
    store.add_texts(texts, [{"price": number} for number in range(50)], ids=keys)

    document, score = store.similarity_search_with_score("product 7", k=1)[0]
    assert (document.page_content, document.metadata["price"]) == ("product 7", 7)
    assert score == pytest.approx(0, abs=1e-5)
    cheap = store.similarity_search("product 7", k=10, expr="price < 3")
    assert sorted(document.page_content for document in cheap) == texts[:3]
    diverse = store.max_marginal_relevance_search("product 7", k=3)
    assert (len(diverse), diverse[0].page_content) == (3, "product 7")

    store.delete(["key7"])
    assert store.as_retriever().invoke("product 7")[0].page_content != "product 7"
    assert store.get_pks("price in [6, 7]") == ["key6"]
