# 3,000 nodes at level 9

> The runs on 100 machines that guided this level's work on speed.

## The questions

One machine cannot answer these, because 3,000 processes on 32 cores measure only their own crowding.

1. What did level 9's fixes cost a large fleet, and where does its time go now?
2. Which messages and which dials make a storm's avalanche?
3. What holds requests at twice the peak, after the loss of a zone, and after a power cut of all?
4. After the cures: what does the fleet take beside 0.10.0 and beside 300 nodes, on the same machines?

The cluster is the smallest that has shown these troubles: 100 servers of four cores, and twelve generators.
