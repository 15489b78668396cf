# The collapse of 600 operators

## Question

With few active volumes, 100 operators on a 32-core machine carry the peak at a p99 of 8.1 s, against 17.6 s before. They use
20 of its cores, so that machine cannot show whether 600 voters among 1,000 nodes do. Votes, gossip hops and connections all grow
with the network, and files of 280 KB need about 20 cores for sealing alone. 75 machines with 8 cores give each node twice the
0.3 core that it is meant to need.
