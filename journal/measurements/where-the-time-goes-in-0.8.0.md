# Where the time goes at full size (0.8.0)

## The question

[The run of aa75b5b0](where-the-time-goes.md) mostly waited: for permits beside slow peers, for loads on a third of the cores, and for the conversion's budget. Each of those has a small case, which one machine answers.
One machine cannot say whether the fixes hold together with 60 query machines that lose cores independently, 30 calls per search on a real network, and 20 stores. So the same run is repeated, at the same size, and asks:

1. Is the worst window within 1.5 times the echo's, do 90% of the query nodes serve within 16 s, and does the conversion end within 160 s?
2. How many bytes does a search send, and how many are repeated?
3. What breaks at twice the search rate, at the loss of a query machine, and after a crash of all servers?
