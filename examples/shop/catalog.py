"""A generated catalog: each product has a variant for each brand's colours and sizes."""

import itertools
import random
from typing import Any

BRANDS = ["Alder", "Brisk", "Corvo", "Dunlin"]
COLORS = ["black", "navy", "red", "olive"]
SIZES = ["small", "medium", "large"]
# Category, name, description and base price.
PRODUCTS = [
    ("footwear", "hiking boots", "waterproof leather with ankle support", 140),
    ("footwear", "running shoes", "cushioned soles for roads", 110),
    ("footwear", "slippers", "fleece-lined, for use indoors", 30),
    ("footwear", "sandals", "open straps that dry quickly", 45),
    ("clothing", "rain jacket", "taped seams and a hood", 120),
    ("clothing", "down parka", "insulated for arctic winters", 290),
    ("clothing", "wool sweater", "soft merino knit", 85),
    ("clothing", "linen shirt", "breathable in summer heat", 55),
    ("camping", "dome tent", "sleeps two, pitched in five minutes", 220),
    ("camping", "sleeping bag", "comfortable below freezing", 160),
    ("camping", "headlamp", "rechargeable, 400 lumens", 40),
    ("camping", "backpack", "padded hip belt and a rain cover", 130),
    ("kitchen", "electric kettle", "boils water for tea in two minutes", 50),
    ("kitchen", "espresso machine", "pump pressure and a milk frother", 380),
    ("kitchen", "chef's knife", "forged stainless steel", 70),
    ("kitchen", "cast iron skillet", "sears steaks on any hob", 45),
    ("electronics", "headphones", "wireless with noise cancellation", 200),
    ("electronics", "power bank", "charges a phone four times", 35),
    ("electronics", "portable speaker", "twelve hours of music", 80),
    ("electronics", "fitness watch", "tracks heart rate and sleep", 180),
]


def generate_variants() -> list[dict[str, Any]]:
    """Returns one row per variant, without its embedding. The model code names a product."""
    generator = random.Random(1)
    variants: list[dict[str, Any]] = []
    for product_id, (product, brand) in enumerate(itertools.product(PRODUCTS, BRANDS)):
        category, name, description, base_price = product
        model_code = f"{brand[0]}X{100 + product_id}"
        price = round(base_price * generator.uniform(0.7, 1.3)) - 0.01
        for color, size in itertools.product(COLORS, SIZES):
            title = f"{brand} {model_code} {name}, {color}, {size}: {description}"
            variants.append(
                {
                    "id": len(variants),
                    "product_id": product_id,
                    "category": category,
                    "title": title,
                    "price": price,
                    "stock": generator.choice([0, 3, 12, 40]),
                }
            )
    return variants
