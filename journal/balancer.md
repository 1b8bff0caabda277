# Balancer: a dead band matters more than the step size

## Problem

At 600 nodes and 32,768 pgs a node has 164 replicas on average, and the fullest has 25% more. The
target is 3%, with one correction weight per node and nothing per pg.

## Options

Each round divides a node's correction by `load ^ exponent`. The table gives the load of the fullest
node, the best of up to 60 rounds. "Mixed" has weights 1 to 4 and racks of 3 to 81 nodes.

| Exponent | Loads left alone | Equal weights | Mixed |
|---|---|---|---|
| no balancing | | 1.251 | 1.334 |
| 0.6 (the prototype) | none | 1.032 | 1.046 |
| 0.3 | none | 1.013 | 1.031 |
| 0.15 | none | 1.013 | 1.016 |
| 0.6 | 0.99 to 1.01 | 1.025 | 1.031 |
| 0.3 | 0.99 to 1.01 | 1.007 | 1.016 |
| 0.3 | 0.97 to 1.01 | 1.007 | 1.008 |
| 0.5 | 0.95 to 1.01 | 1.007 | 1.008 |

The wrong guess was that more rounds of the prototype's rule would converge. They do not: the number
of pgs that a small step moves is Poisson distributed, and each moved pg disturbs another node, so
the rule reaches a noise floor above the target.

## Decision

Exponent 0.4, and nodes between 0.97 and 1.01 are left alone. The band is asymmetric because only
the fullest node limits capacity; slightly empty nodes absorb the moved pgs. The fit stops at 1.01.
It uses floating point, so it runs in the CLI and the monitors commit only its integer result.
