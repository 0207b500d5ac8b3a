# BUG-2313: long words stall a collection with the english analyzer

**Finder.** An independent tester (a model) of the limits.

**Symptom.** One insert of 100 words of 65,002 bytes, such as "hayyy…", stopped its reads and writes for minutes.

**Cause.** Snowball replaces each "y" that is a consonant by "Y" and back, and copies the word for each replacement.

**Fix.** `computeStem` marks and unmarks a word above 32 bytes in place. Skipping the stemmer for long words was rejected: releases would then disagree on the terms, also in a delete by `TEXT_MATCH`.

**Test.** `TestStemmerCopiesALongWordAFewTimes` counts allocations. `TestLongWordsHaveTheStemsOfSnowball` compares 20,000 seeded words.

**Cost.** One more copy of each word that is not cached.
