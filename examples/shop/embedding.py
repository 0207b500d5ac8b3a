"""Sentence embeddings from all-MiniLM-L6-v2 (Apache 2.0, by sentence-transformers), in ONNX."""

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from tokenizers import Padding, Tokenizer

MODEL_NAME = "Xenova/all-MiniLM-L6-v2"
DIMENSION = 384
BATCH_SIZE = 64


class EmbeddingModel:
    """Downloads 90 MB from Hugging Face on its first use."""

    def __init__(self) -> None:
        tokenizer_path = hf_hub_download(MODEL_NAME, "tokenizer.json")
        tokenizer = Tokenizer.from_file(tokenizer_path)
        tokenizer.padding = Padding()
        self.tokenizer = tokenizer.compile()
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 2
        model_path = hf_hub_download(MODEL_NAME, "onnx/model.onnx")
        self.session = onnxruntime.InferenceSession(model_path, options)

    def embed_texts(self, texts: list[str]) -> list[list[float]]:
        """Returns the mean of each text's token vectors."""
        vectors: list[list[float]] = []
        for start in range(0, len(texts), BATCH_SIZE):
            encodings = self.tokenizer.encode_batch(texts[start : start + BATCH_SIZE])
            token_ids = np.array([encoding.ids for encoding in encodings])
            mask = np.array([encoding.attention_mask for encoding in encodings])
            inputs = {
                "input_ids": token_ids,
                "attention_mask": mask,
                "token_type_ids": np.zeros_like(token_ids),
            }
            token_vectors = self.session.run(None, inputs)[0] * mask[:, :, None]
            vectors += (token_vectors.sum(1) / mask.sum(1, keepdims=True)).tolist()
        return vectors
