# The upgrade of 250 million rows

## Question

Does an upgrade of 250 million 128-d rows on 60 query and 16 data machines, under the `headline` load, fail no search and no check when a query machine is
destroyed during the conversion? And does the capacity model, fitted to [10 and 101 million rows](hundred-million-rows.md), predict its costs within 30%?

One host cannot answer that. The bucket and two replicas take 440 GB before the conversion, and a search calls 30 machines, so it waits for the slowest of 30.
The runs of 101 million rows also left one question: was the stall of the writes at the start of the traffic the generator's, or the cluster's?
