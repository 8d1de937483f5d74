# Three times the machines

## Question

Does capacity grow with the machines? The goal is 1,000,000 keyed transfers/s with a p99 of 250 ms on 27 machines of 8 cores in one region. Release 0.5.0 starved shards from 500,000/s on 100 machines of 4 cores.
One machine cannot show the cost of 53 peers per node. Six generators are the fewest that offer the rate with processors to spare.
