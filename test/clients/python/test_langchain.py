"""Checks langchain-milvus."""

from pathlib import Path

import pytest
from local_cluster import LocalCluster, start_cluster

pytest.importorskip("langchain_milvus", reason="it is installed only beside pymilvus 3")

from langchain_core.embeddings import DeterministicFakeEmbedding
from langchain_milvus import BM25BuiltInFunction, Milvus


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


def test_hybrid_mode(tmp_path: Path) -> None:
    with start_cluster(tmp_path, 3) as cluster:
        texts = [f"product number{number}" for number in range(50)]
        store = Milvus.from_texts(
            texts,
            DeterministicFakeEmbedding(size=32),
            metadatas=[{"price": number} for number in range(50)],
            builtin_function=BM25BuiltInFunction(),
            vector_field=["dense", "sparse"],
            connection_args={"uri": cluster.get_uri()},
            consistency_level="Strong",
        )
        # The first query has the embedding of its text, and the second only a term of it.
        for query, weights in (("product number7", [1, 0]), ("NUMBER7", [0, 1])):
            documents = store.similarity_search(
                query, k=3, ranker_type="weighted", ranker_params={"weights": weights}
            )
            assert documents[0].page_content == "product number7"
        cheap = store.similarity_search(
            "number1", k=10, expr="price < 3", ranker_type="rrf"
        )
        assert [document.metadata["price"] for document in cheap][:1] == [1]
        assert len(cheap) == 3
