# BUG-818: the Node SDK reported 0.6 for a rounded score of 0.7

**Finder.** An independent tester (a model) of the clients.

**Symptom.** With a `round_decimal` of 1, 2 and 6, Node and pymilvus disagreed on 41, 99 and 112 of 200 scores. 0.000001 became 9.999999. a3fa6a5 does the same.

**Cause.** The server sent the nearest float32, such as 0.699999988. The SDK cuts the text of a score after that many digits, including any exponent.

**Fix.** That SDK gets the next float32 away from zero, if only that one truncates to the rounded score.

**Test.** `TestNodeGetsTheRoundedScoreOfOtherClients`. The finder's script shows no difference for those three values. Another independent tester (a model) found none up to 4 digits.
With 5 or 6, the last digit of a large score can differ, where float32 has no value with that digit.

**Cost.** One more pass over the scores of such a search.
